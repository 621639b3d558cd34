# LEAD20: a dropped or split cell shifts a table's row, and the wrong bracket is paid

A tester who followed others' leads found it. A first cell of the class `sponsor`, or one with a bar, shifted its row.

**Cause.** The first was taken for a menu, and the bar for an edge.

**Fix.** Under a header every cell keeps its column, and such names do not count. A bar in a cell is written `¦`.

**Test.** `TestAModelIsShownWhatAPersonSees`, `TestTheReaderGivesWhatChromiumShows`.

**Cost, and what was tried.** The test against Chromium then showed that a row with only such a cell was still dropped.
