# LIFE6: validators could differ on a policy's state, by what each had settled before

Found by the restored twin in `TestNoChangeCutsADayThatHasBegun`, which failed only beside other tests.

**How it showed.** After the same block, one hall counted a paid claim in the policy's state, and the other did not.

**Cause.** A process remembers which states an outcome that is due nothing leaves as they are. But such an outcome can be paid, if a limit withheld its award before. Whether its update ran then depended on that memory.

**Fix.** Only outcomes that are neither due nor paid anything use the memory.

**Test.** `TestAPaymentUpdatesTheStateWhateverANodeHasSettledBefore`.
