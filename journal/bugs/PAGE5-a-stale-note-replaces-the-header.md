# PAGE5: a CSV's old note is taken for its header

A tester of the reader's fixes found it. The wind was read as rain after a column changed.

**Cause.** The fix of READ8 fell back on the note whenever the header lacked a column.

**Fix.** The note is the header only if the line under it has a figure and none of the note's names.

**Test.** `TestARowIsNotTakenForTheHeader`.

**Cost, and what is left.** A file whose header is a note, and whose first row has no figure, is refused.
