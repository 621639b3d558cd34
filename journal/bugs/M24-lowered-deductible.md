# M24: a lowered deductible reached backward

**Found by** someone whom the record does not name.

**How it showed.** A policy left the first 5,000 of its losses unpaid, and that was amended to 0. Two closures before the change and one after were worth 4,000 each. Claimed in order they were paid 7,000.
With the last claimed first, they were paid 11,000.

**Cause.** So that a deductible is not borne twice, an earlier incident got at least what its own terms give on the state of the whole period ([Y7](Y7-raised-limit.md)). That state counted the
later loss toward the deductible, though it had been paid in full.

**Fix.** An earlier incident gains no more than later ones have lost by coming first. That is found by settling them again: see [M35](M35-a-refund-cut-short.md).

**Test.** `TestALoweredDeductibleReachesBackward`.

**Cost.** That of M35.
