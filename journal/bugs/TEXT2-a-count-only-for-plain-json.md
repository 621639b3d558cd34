# TEXT2: `X-Total-Count` is ignored for CSV, XML and lines of JSON

A tester of the reader's fixes found it. Two rows of 31 were taken for the month.

**Cause.** The count was held only against the longest list of plain JSON.

**Fix.** The selector holds it against the most rows that it chooses among, in any format. With no selector, it is held against JSON's largest list or object, or a text's lines.

**Test.** `TestAStatedCountIsHeldAgainstTheRowsOfAnyFormat`.

**Cost, and what is left.** XML with no selector has no known rows, so the count is not held against it.
