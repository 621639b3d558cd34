# TWIG1: a row of roles shifted under its headings

A tester of the reader's fixes found it. `<time role=rowheader>` was joined to the next cell, and a low was paid as the high.

**Cause.** A role counted only on some tags, and whatever else stood in the row was written with no bar.

**Fix.** A role counts on `<time>`, `<strong>` and `<b>` too. A row of roles cuts the page if, beside its cells, it has a text or an element whose role as a cell is not heeded.

**Test.** `TestARowOfRolesHasAllItsCellsOrIsCut`.

**Cost.** A row with `<h3 role=rowheader>`, or with a mark between its cells, is cut.

**Ruled out.** Heeding a role on every tag: the element would lose what its own tag says, as that it is struck out, raised or a heading.
