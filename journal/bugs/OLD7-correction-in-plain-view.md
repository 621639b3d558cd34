# OLD7: a correction in plain view is not read, even if an appeal links it

Found by a tester of the stated limits. Corrections in a column, or marked on an older article, were never shown to a model.

**Cause.** Titles without the words were not fetched, and superseded pages were not read.

**Fix.** Entries with a word of correction are fetched, and a superseded page's marked lines are read. Both only object.

**Test.** `TestAFilterNeverBarsACorrection`.

**Cost, and what is left.** Up to eight more fetches a feed.
