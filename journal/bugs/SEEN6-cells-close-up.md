# SEEN6: blank cells closed up in tables of roles, and in cells of several lines

A tester of the reader found it. A table of `role=row` and `role=cell` gave "2026-01-05 54" under "Day High Low", and the Low was paid as the High. `5<br>300` in a cell read "5 300".
Its leads were a collapsed `<col>` that was read, and a CSV row whose unquoted `12,5` was read as 12.

**Cause.** Only tags made cells, and a break within a cell became a space. In CSV, any row could lose empty cells at its end.

**Fix.** Roles act as the tags, and `↵` ends a line within a cell. An empty box among short values that are set out in rows is `(blank)`. A collapsed column is in the rest.
A full CSV row that is longer than another makes the file unclear.

**Test.** `TestAValueKeepsItsPlaceWithoutATablesTags`, `TestARoleMakesNoPostOrTeaserOwnText` and `TestTablesAsPeopleSaveThem`.

**Ruled out.** A row of roles is not trusted as a `<tr>` is, or posts and teasers in a grid would be own text. `display: table-cell` makes no cell, since whole pages are laid out by it.

**What is left.** If every row of a CSV file is split so, it has the bytes of one whose rows end in a spare comma. That is a [limit](../../docs/LIMITS.md).
