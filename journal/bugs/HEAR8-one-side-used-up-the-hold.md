# HEAR8: a claimant used up the hold, and the payer's link then got no wait

**Found by** a tester of hearings, on four real validators.

**Cause.** All of a question's appeals shared one hold.

**Fix.** It starts afresh with each appeal that brings a new link. A link that is given again has a patience, since the other side may have guessed its address. A hold for each side was rejected: an appeal reads the other side's links too, and would spend its own side's hold on those.

**Test.** `TestNoAppealUsesUpTheHoldOfALaterOnesLink`, in `internal/hall`.

**Cost.** A party can hold up a contract for three days in each of its two appeals.
