# MARK1: a PDF's wrapped cell moved to another row

A tester of the reader's fixes found it. One port's hours stood under the next port's name, and were paid.

**Cause.** A row's last cell and the next row's first passed for one column. The fix of SHOW12 moved all of that ahead of cells that were drawn earlier.

**Fix.** What runs on below the rows that a column joins keeps its turn. The cells that were passed keep their padding.

**Test.** `TestARowDoesNotOvertakeAWrappedCell`.
