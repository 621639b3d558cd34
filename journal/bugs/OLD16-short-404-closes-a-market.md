# OLD16: 10 s of 404 closes a market on the wrong side, for good

Found by a tester of the stated limits. The official page gave 404 for ten seconds after the deadline, and the market closed as No.

**Cause.** Silence became the deadline's answer at once.

**Fix.** If that answer rests on a missing page, seats wait a patience.

**Test.** `TestSilenceMustBeShown`.

**Cost, and what is left.** Such a market closes an hour later.
