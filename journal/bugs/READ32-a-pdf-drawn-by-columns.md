# READ32: a PDF that is drawn column by column loses its rows

A tester of the reader's fixes left it as a lead. All the ports came first and then all the figures, so a blank cell gave one port another's.

**Cause.** Lines were read in the order in which they were drawn.

**Fix.** A run of lines down the page joins the rows before it, if it stands level beside them and one of the two is narrow.

**Test.** `TestATableReadsAlikeInWhateverOrderItsColumnsAreDrawn`.

**Cost, and what was ruled out.** Sorting all lines by height would mix two columns of prose, which `TestColumnsOfProseAreReadOneAfterTheOther` guards against.

**Wide columns** were at first still read one at a time. Now they are joined too, unless both read as running prose and their paragraphs do not begin level. Side by side is how a person sees them.
`TestATableOfWideColumnsKeepsItsRows` and `TestWideCellsOfSeveralLinesKeepTheirRows` show it.

**Cells that are set like prose** were the last to be read apart. A rule, or the edge of a shaded box, between the same two lines of both columns now makes a table. `TestRulesTellATableFromProse` shows it.
With neither, the letters stand just as those of prose do, which is a [limit](../../docs/LIMITS.md).
