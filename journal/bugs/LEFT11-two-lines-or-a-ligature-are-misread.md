# LEFT11: two lines of a box read as one figure, and an outlined ligature loses a letter

**Found by** a review of what earlier fixes had left.

**How it showed.** In a table's cell, `5<br>300` within a flexbox's item reads "5 300". In a PDF that Chromium printed, an outlined "staff" reads "sta f". Neither is cut.

**Cause.** Nothing within a box that may stand beside other text ends a line ([LEAF8](LEAF8-boxes-side-by-side-become-lines.md)). A ligature's letters share one place, as a letter and its outline do ([LEAF1](LEAF1-a-plain-pdf-loses-letters.md)).

**What was tried.** To end a line at every box put values in the wrong rows, which was LEAF8. An exception for ligatures was taken out with LEAF1.

**Fix.** Where an edge or a break within a cell is shown only as a space, and the figures on its two sides could be read as one number with its thousands, a semicolon parts them: `5 ; 300`. That also mends two boxes side by side, which had the same fault.
In a PDF, two letters that are drawn from one place of the pen, and have rooms side by side, are a ligature and not a letter with its outline. A ligature's room is only as high as its ink, which had also kept a false space before it.

**Tests.** `TestTwoFiguresOfACellNeverReadAsOne` and `TestAnOutlinedLigatureKeepsItsLetters`.
