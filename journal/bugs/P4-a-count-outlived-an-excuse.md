# P4: a count outlived an excuse that named an article

**Found by** listing all that a count reads, in order to [make it early](../counting-ahead.md). No run is known to have met it.

**How it showed.** On a template with feeds, a hearing had been counted, and then a seat excused itself and named an article. A kernel that had run on still said that the count passed.
One that had been restored said that it waited for that article. Steering could then make other moves on the two, so the restored node would have forked and stopped. One seat could cause it.

**Cause.** A tally is kept until its hearing has a call or a reveal. But the articles of an excuse are counted too.

**Fix.** Such an excuse has the hearing counted again.

**Why tests missed it.** None had an excuse with a new article after the last reveal of a count that was still open to a move.

**Tests.** `TestARestoredKernelCountsAnExcusesArticlesAlike`.
