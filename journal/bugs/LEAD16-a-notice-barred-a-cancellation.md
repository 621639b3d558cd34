# LEAD16: the network's own notice barred a cancellation

**Found by** a tester who followed others' leads. A policy that pays once, with no `incident`, could not be cancelled after an upgrade, though no party had asked on it.

**Cause.** The notice of `needs_move` is a question, and was counted as one.

**Fix.** It is not counted, and an upgrade takes out the one that rules 3 counted. A party's claim that ends in the same way still is, or a payer could cancel on seeing it.

**Test.** `TestTheNoticeOfAMoveBarsNoCancellation`, in `internal/hall`.

**Cost.** None.
