# LEFT11: two lines of a box read as one figure, and an outlined ligature loses a letter

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** In a table's cell, `5<br>300` within a flexbox's item reads "5 300". In a PDF that Chromium printed, an outlined "staff" reads "sta f". Neither is cut.

**Cause.** Nothing within a box that may stand beside other text ends a line ([LEAF8](LEAF8-boxes-side-by-side-become-lines.md)). A ligature's letters share one place, as a letter and its outline do ([LEAF1](LEAF1-a-plain-pdf-loses-letters.md)).

**What was tried.** To end a line at every box put values in the wrong rows, which was LEAF8. An exception for ligatures was taken out with LEAF1.

**Tests.** `TestTwoLinesOfABoxInACellMakeNoOneFigure` and `TestAnOutlinedLigatureKeepsItsLetters` are expected to fail.
