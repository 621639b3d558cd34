# READ10: A hidden cell or a long rowspan shifts a row

A tester of the reader found it. A low stood under High, and the wrong bracket won.

**Cause.** A hidden cell took a column, and spans outlived their group of rows.

**Fix.** Cells are placed by row and column as a browser places them.

**Test.** `TestAModelIsShownWhatAPersonSees`, `TestTheReaderGivesWhatChromiumShows`.
