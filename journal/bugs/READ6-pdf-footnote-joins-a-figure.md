# READ6: A PDF's footnote mark becomes a digit

A tester of the reader found it. 31 with a raised 2 was read as 312.

**Cause.** PDFium's flat text has no sizes or heights.

**Fix.** Lines are built from the letters' boxes, and digits that differ in height are parted.

**Test.** `TestPositionIsPartOfTheText`.

**Cost, and what was tried.** Every letter of every page now takes three calls to PDFium. Its letters have line breaks that its flat text lacks, which a file printed by Chromium showed, so those between letters that touch are dropped.
