# LEFT4: a payer's own answer fields void a claim under the old edition

**Found by** a review of what earlier fixes had left.

**How it showed.** A payer offers the same prompt with other fields, asks, and appeals its own answer. Its fields draw a denial from an article on a crane. The holder's true claim under the old edition is then undetermined.

**Cause.** Since [REDO6](REDO6-one-more-field-loses-a-correction.md), an article that won an appeal binds an earlier edition whatever the fields. It does so even if its text is as it was, and the earlier edition finds nothing there.

**Fix.** An article whose text is unchanged is judged only by the claim's own edition. See [the journal](../what-a-policy-remembers.md).

**Test.** `TestAnAppealThatAPayersFieldsWinVoidsNoClaimUnderTheOldEdition`.

**Still open.** The digest is of the text that an edition's selectors leave. So an offer with other `own`, `ignore` or `encoding` lines makes an unchanged page look changed. Before this fix the payer also had to win an appeal. Now a first hearing is enough, so this one case has become worse.
To ignore what such an edition has read would bring [LEFT2](LEFT2-a-later-editions-correction-is-hushed.md) back, and pay what is not owed. A second digest, of the page as it reads with no selectors, would mend most of it, and double the parsing of those pages. It has not been built.
`TestAPayersSelectorsVoidNoClaimUnderTheOldEdition` is expected to fail.
