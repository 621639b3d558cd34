# MARK6: a font size of 0 joined two figures

A tester of the reader's fixes found it. 5 and 3 in two boxes were paid as 53.

**Cause.** The fix of SHOW7 left out the text between the boxes, and its spaces with it.

**Fix.** Its spaces stay. If it ends in a sign or a point right before a figure, the page is cut.

**Test.** `TestAMarkJoinsOnlyTheFigureThatItTouches`.
