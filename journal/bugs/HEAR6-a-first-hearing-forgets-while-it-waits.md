# HEAR6: a first hearing that waited forgot its correction

A tester of hearings rolled the feeds while a first hearing waited for a site. The corrected report was paid.

**Cause.** Only an appeal's excuses named articles.

**Fix.** All do. A first hearing keeps only those that more seats name than could be liars, since it cannot do without a link.

**Test.** `TestACorrectionThatLeavesItsFeedDuringAWaitStillCounts`.

**Cost.** Larger excuses. An article that a site both denies and stops listing, before any seat has read it, is not kept.
