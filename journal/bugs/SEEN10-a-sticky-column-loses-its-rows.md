# SEEN10: a printed table with a sticky column lost its rows

A tester of the reader found it. Chromium draws such a column last. Figures came before any name, and one port was left with a blank.

**Cause.** Each cell that wraps ends a passage, and a late column joined only one of them.

**Fix.** A column that stands beside rows which the drawing has left makes one passage of all that it stands beside, unless that is prose. A line's height is that of most of its letters, so a footnote's mark no longer lifts it out of its row.
A name is put before the lines of a taller cell of its row.

**Tests.** `TestALateColumnJoinsEveryRowThoughCellsWrap` and `TestARowBeginsWithItsName`.
Of 300 random tables that Chromium printed, 147 had rows mixed before, and 38 more a value before its name. Now none has either. The fix was tuned on those and 600 more, and 150 that it had not seen are right too.

**Cost.** More lines are padded. A name beside a tall cell may have a line of its own.

**What failed.** Placing each line in the nearest passage left 5 in 150 mixed. Sorting every table by height put the first line of a tall cell before its name, where the order of drawing had not.
