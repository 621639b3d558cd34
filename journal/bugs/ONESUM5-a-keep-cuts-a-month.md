# ONESUM5: a loss that is dated by a week or a month across a `keep` gets nothing

**Open. Found by** an independent test of the ledger, as a payer.

**How it shows.** A policy moves to other sources with `keep`, and its terms stay the same. A loss is dated only within a span that holds the move and the day after. Under either edition the claim gets nothing, with the note `beginning_in_doubt`. It should get the least of the two. A claim with a better date is paid in full, and so is the vague one after an `offer`.

**Cause.** Each edition takes only a loss that lies wholly within its own time. No question sees both editions' awards, and the ledger keeps no finding that it cannot count.

**What might mend it.** The ledger could keep each edition's finding for its own part of the span, and count the lesser once it has both. That has not been tried. It would not stop a payer who means to escape, since an amendment to a payout of 0 within the span has the same effect, by the rule that only what is sure is paid.

**Test.** `TestAVagueLossAcrossAKeepGetsTheLeastOfBothEditions` is expected to fail.
