# OPS2: one policy that needed a move stopped the watch of the others

**Found by** a tester of upgrades. Of 36 sound policies, 21 got no claim, because another on their subject had an amended deductible.

**Cause.** A check is asked on one policy for all, and ended at once if that one needed a move. A policy that a cancellation had taken back to another subject blocked it too.

**Fix.** A check settles nothing, so only a refused template stops it, and all its policies share that. A cancellation now takes the policy to the watch of its new subject. A move also ends the rest that its failed claims had earned. Passing over such policies was rejected, since one check could then read a whole book.

**Test.** `TestOnePolicyThatNeedsAMoveBlindsNoWatch` and `TestAPolicyThatACancellationTakesToAnotherSubjectBlindsNoWatch`, in `internal/hall`.

**Cost.** None.
