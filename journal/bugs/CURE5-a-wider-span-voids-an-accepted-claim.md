# CURE5: an appeal after the cover's end voided an accepted claim

Found by a tester of the cure for [OLD28](OLD28-accepted-claim-dies-with-its-cover.md).

**How it showed.** A closure was accepted with its hour. The cover ended, and an appeal found only its day. The claim ended undetermined.

**Cause.** The moment of the first sure count was kept only if the span stayed exactly the same.

**Fix.** It is kept if the two spans overlap.

**Test.** `TestAnAppealThatFindsOnlyTheDayKeepsWhenALossWasSeen`.
