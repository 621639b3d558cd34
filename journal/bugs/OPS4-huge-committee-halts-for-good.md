# OPS4: with a huge `committee`, the next paying claim stopped every node for good

**Found by** a tester of the operator's tools.

**How it showed.** With `committee=9223372036854775807`, all nodes panicked with "makeslice: len out of range", at every start.

**Cause.** `Kernel.takeHint` made a set as large as the setting.

**Fix.** The set is no larger than the roster. Sets are trimmed, so no saved state differs.

**Test.** `TestAHugeCommitteeDecidesAClaimThatPays`.

**Left.** The setting has no upper bound, and `2*Committee+1` in `leastSeats` can overflow.
