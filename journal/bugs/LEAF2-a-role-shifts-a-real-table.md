# LEAF2: a role within a real table shifted its columns

A tester of the reader's fixes found it. `<td><span role=rowheader>` began a second cell, and a low was paid as the high. So did `aria-colindex` and `aria-colspan` on a real cell, which browsers ignore.
Its leads were a row with no cells that became lines of one cell, a list with roles that lost its numbers, and a `<col>` that hid its cells by `opacity` or `visibility: hidden`.

**Cause.** The fix of [SEEN6](SEEN6-cells-close-up.md) took a role for its tag wherever it stood.

**Fix.** A role counts only where its tag could stand: a cell's in a row, and a row's outside any row, if it has cells. The `aria-` spans count only beside such a role. A list keeps its numbers, and only `visibility: collapse` takes a column away.

**Test.** `TestARoleMovesNoCellOfARealTable` and `TestARoleOrAColumnsStyleTakesNothingAway`.

**Not changed.** An empty box between a label and its value in a grid is still `(blank)`, though it may be an icon. It does take a place, and leaving out a real cell would move a value.
