# VOTE17: an appeal never reads the press if the primary has moved on, and voids a true payout

Found by a tester of votes and appeals. The primary had gone on to a later closure, and the appeal waited for a press that no seat read.

**Cause.** The ruling took it for silent, and the seat did not.

**Fix.** The seat puts later incidents aside too.

**Test.** `TestSeatsAndCountsWaitForTheSameSites`.
