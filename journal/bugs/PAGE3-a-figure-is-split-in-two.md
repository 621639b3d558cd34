# PAGE3: 120 is read as "1 20"

A tester of the reader's fixes found it. A change of colour or of size within a figure split it.

**Cause.** The fixes of READ17 and READ6 parted digits at nearly every element, and at a small change of height.

**Fix.** An element that changes only colour, face or language parts nothing. If a sheet might set it apart, the line is in the rest and the page is cut. On one baseline of a PDF, digits part only if one has under 78% of the other's height.

**Test.** `TestAChangeOfFaceSplitsNoFigure`, `TestSmallPrintSplitsNoFigureAndShiftsNoColumn`.

**Cost, and what is left.** Cents in a span with a class cannot report.
