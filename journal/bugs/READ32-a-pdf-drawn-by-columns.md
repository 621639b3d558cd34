# READ32: a PDF that is drawn column by column loses its rows

A tester of the reader's fixes left it as a lead. All the ports came first and then all the figures, so a blank cell gave one port another's.

**Cause.** Lines were read in the order in which they were drawn.

**Fix.** A run of lines down the page joins the rows before it, if it stands level beside them and one of the two is narrow.

**Test.** `TestATableReadsAlikeInWhateverOrderItsColumnsAreDrawn`.

**Cost, and what was ruled out.** Sorting all lines by height would mix two columns of prose, which `TestColumnsOfProseAreReadOneAfterTheOther` guards against.

**Still open.** A table whose cells are all as wide as prose is read a column at a time. `TestATableOfWideColumnsKeepsItsRows` shows this, and is expected to fail.
