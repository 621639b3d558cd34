# PAGE1: a cell that a style only may hide shifts its row

A tester of the reader's fixes found it. 168 hours open were read as 168 hours closed.

**Cause.** The fix of READ10 took "may take no room" as sure. `:empty` also matched white space.

**Fix.** A cell loses its column only if its markup hides it, or a rule does and no style gives it room again. Any other keeps its column. If the header does not share the doubt, or a span crosses a doubted row, the row is in the rest and the page is cut.

**Test.** `TestACellThatMayBeShownShiftsNoColumn`.

**Cost, and what is left.** A parsed sheet keeps its `display` rules too. They are matched only if a cell, a row or a numbered item may be hidden.

**The same mistake elsewhere.** A list's numbers skipped an item that a style only may hide. An item whose number depends on that is now in the rest, and the page is cut. The rest also lost the bar beside a hidden cell, as in `Kessa0 | 168`, since doubted marks were dropped until a doubted word had come. They now wait for it. The tests are `TestAnItemThatMayBeShownShiftsNoNumber` and `TestAHiddenCellKeepsItsBarInTheRest`.
