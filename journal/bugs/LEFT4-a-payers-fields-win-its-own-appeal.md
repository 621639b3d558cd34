# LEFT4: a payer's own answer fields void a claim under the old edition

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** A payer offers the same prompt with other fields, asks, and appeals its own answer. Its fields draw a denial from an article on a crane. The holder's true claim under the old edition is then undetermined.

**Cause.** Since [REDO6](REDO6-one-more-field-loses-a-correction.md), an article that won an appeal binds an earlier edition whatever the fields. It does so even if its text is as it was, and the earlier edition finds nothing there.

**What was tried.** To trust no such article paid over a won appeal, which was REDO6. The digest of [LEFT1](LEFT1-a-hushed-retraction-is-paid-over.md) has not been tried.

**Test.** `TestAnAppealThatAPayersFieldsWinVoidsNoClaimUnderTheOldEdition` is expected to fail.
