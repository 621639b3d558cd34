# SHOW2: a PDF's columns shifted between pages

A tester of the reader found it. A low on page 2 stood under page 1's High.

**Cause.** Each page had its own margin and width of a letter.

**Fix.** A file has one grid. A page whose fullest row has moved as a whole, as on facing pages, is moved back.

**Test.** `TestAColumnKeepsItsPlaceOnTheNextPage`.

**Cost.** The densest row sets the padding of all pages. Two manuals reached 32 kB about a page sooner.
