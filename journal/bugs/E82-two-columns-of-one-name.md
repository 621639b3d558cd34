# E82: of two CSV columns with one name, the last was taken

**Found by** an independent tester of the clients and connectors.

**How it showed.** `date,rain,rain` with 55 and 2.17 gave the final answer 2.17.

**Cause.** Each cell overwrote the earlier one of its name.

**Fix.** If such cells differ and the selector names the column, the file is unreadable. Otherwise the row has a list of them, which a template that wants one value refuses. One that reads other columns is not affected.

**Tests.** `TestColumnsOfOneNameAreNotTakenForOne`.

**Cost.** None for a file whose names differ. Twin cells that differ make it unreadable even in a row that a filter does not choose.

**What the fix caused,** as an independent tester found. Twin cells of `55` and `55.0` made a file unreadable. They are now compared as values.
