# SHAPE2: a PDF's Arabic was reversed

A tester of the reader left it as a lead, and files printed by Chromium showed it. About half of the words were spelt backwards, and -12 became "12-". In Hebrew too, a table's blank cells closed up.

**Cause.** PDFium's order was believed, though it turns only some words round. Cells were sought only to the right.

**Fix.** Such a line is sorted by its letters' places, and laid out like any other. Each cell is then put in the order of reading.

**Test.** `TestALineIsReadInTheDirectionOfItsScript`.

**Cost.** A line with a sign that may be mirrored, such as `<`, cannot report.
