# MARK7: superscripts turned a PDF's line around

A tester of the reader's fixes found it. The line's end joined the entry above, and the wrong port was paid.

**Cause.** PDFium breaks a line at a raised letter, and the fix of SHOW12 sorted the pieces by height.

**Fix.** Small letters that are raised or lowered stay in the line that they adjoin.

**Test.** `TestRaisedLettersStayInTheirLine`.
