# VOTE3: an appeal never fetches a cited article whose address has a query

Found by a tester of votes and appeals. Articles at `story.php?id=7` were corrected and left their feeds. The appeal fetched none.

**Cause.** Cited articles went through the filter for parties' links, which refuses a query.

**Fix.** One that is relied on need only fit the patterns.

**Test.** `TestWhatWasReadStaysKnown`.
