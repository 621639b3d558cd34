# SEAT9: a twin has no review, though all who answered the appeal read the correction

A tester of hearings stopped one model family during a payer's appeal. The other two validators of four voted for the correction. The appeal lapsed, and the twin was paid.

**Cause.** The seats against the old answer were taken to be those outside the leading group. Here that group had read the correction.

**Fix.** Each vote is compared with the old answer. The same count decides whether an article that was corrected in place is remembered as opposing.

**Test.** `TestAnAppealThatLapsesCallsForReviewsIfItReadACorrection`.

**Cost.** A lapsed appeal's votes are ruled on again.

An appeal in which too few read anything still calls for no review. [HEAR9](HEAR9-a-twin-claim-misses-the-correction.md) says why.
