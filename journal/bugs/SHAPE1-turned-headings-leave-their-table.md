# SHAPE1: a PDF's turned headings left their table

A tester of the reader left it as a lead, and files printed by Chromium showed it. The headings came after the signature, out of order or broken in two, and a turned 53 became "5^3".

**Cause.** Turned letters were laid out as if they were upright, in the order in which they were drawn.

**Fix.** Each letter has its angle. A turned line over a table gets a line of its own there, which begins over its column. Figures that crowd under two headings make the file unreadable, and the rows of a table that is itself turned cannot report.

**Test.** `TestATurnedHeadingStandsOverItsColumn`, `TestFiguresThatCrowdUnderTurnedHeadingsAreNotRead`, `TestATurnedTableOnAnUprightPageCannotReport`.

**Cost.** One more call to PDFium for each letter.
