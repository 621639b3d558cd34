# LIAR1: one liar makes a watch forget its finding, and pay a deadline's award

**Found by** a tester of lying validators.

**How it showed.** A watch had found that a ship arrived. After the deadline the pages fell silent. One validator of four reported the deadline's own answer, and the watch claimed for a ship that had not arrived.

**Cause.** Such a report agrees with silence, and only the leader's vote said which of the two a check had found.

**Fix.** A sure check has found a report only if more seats did than liars and slips could be. Its count climbs while that is in doubt, or liars could hide a true correction as silence.

**Test.** `TestLiarsNeitherUndoAFindingNorHideItsCorrection`.

**Cost.** Liars can make a sure check after a deadline take more seats.
