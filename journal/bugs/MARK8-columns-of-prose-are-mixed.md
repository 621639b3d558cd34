# MARK8: two columns of prose were read side by side

A tester of the reader's fixes found it. A true quote was refused, so the claim had no answer.

**Cause.** The fix of READ32 took columns for a table if even one pair of paragraphs began level.

**Fix.** One break in each column is no longer enough.

**Test.** `TestOneLevelBreakMakesNoTableOfProse`.

**Cost.** A table of two rows of running prose that is drawn by columns is read a column at a time.

**Prose with more level breaks, or in capitals,** stands just as a table of sentences does, and a table that loses its rows gives a wrong answer. So it is still shown side by side, as its page shows it, but a quote may now run down a column.
That admits no words which a quote with "…" could not give. `TestEachParagraphInAPDFsColumnsCanBeQuoted` and `TestAQuoteMayFollowAColumn` show it.
