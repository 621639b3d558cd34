# G18: a release of a name that does not exist was said to be in force

**Found by** an independent tester of the operator's tools.


**How it showed.** `emergency resume acmee` and `emergency release no-such` printed "in force" and exited with 0, while the order that was meant still stood.

**Cause.** A name that was never suspended needs no vote, so the books were never asked whether it exists.

**Fix.** The node checks the name first.

**Test.** Two lines of `TestOperatorsActInAnEmergency`, in `e2e`.

**Cost.** None.
