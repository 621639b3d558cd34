# MARK8: two columns of prose were read side by side

A tester of the reader's fixes found it. A true quote was refused, so the claim had no answer.

**Cause.** The fix of READ32 took columns for a table if even one pair of paragraphs began level.

**Fix.** One break in each column is no longer enough.

**Test.** `TestOneLevelBreakMakesNoTableOfProse`.

**Cost.** A table of two rows of running prose that is drawn by columns is read a column at a time.

**Still open.** Prose is still joined if it has more breaks and they are level, or is in capitals. The rule was kept, since a table that loses its rows gives a wrong answer, and this gives none.
A quote could be let to follow a column, which was not tried. `TestSeveralLevelBreaksMakeNoTableOfProse` shows this, and is expected to fail.
