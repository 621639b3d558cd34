# SHOW6: a dash or an icon became a figure's minus

A tester of the reader found it. A high of 54 was read as -54.

**Cause.** Any icon named minus was a sign, which an earlier fix had brought in. And a gap was written only between digits.

**Fix.** A framed minus is `⊖`, and a plain one that touches a figure cuts the page. Room that a style leaves parts a figure from a dash or a point too.

**Test.** `TestAMarkJoinsOnlyTheFigureThatItTouches`.
