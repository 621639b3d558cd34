# PAGE8: small print shifts a PDF's column

A tester of the reader's fixes found it. A value under Open was padded to stand under Closed.

**Cause.** The grid came from the page's mean letter, so a long cell in small print outran it.

**Fix.** The page's grid is narrowed, down to 2 points, until no cell outruns the next.

**Test.** `TestSmallPrintSplitsNoFigureAndShiftsNoColumn`.

**Cost, and what is left.** Lines get longer. The first form of the test passed without the fix, since it compared two searches that both found nothing.
