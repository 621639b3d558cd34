# HEAR7: a rolling restart made an appeal forget a correction

A tester of hearings restarted each node while an appeal waited for corrections that had left their feeds. The claim was paid.

**Cause.** Only each judge's memory held them.

**Fix.** An excuse names the listed article that each site is waited for.

**Test.** `TestACorrectionThatLeavesItsFeedDuringAWaitStillCounts`.

**Cost.** Larger excuses.
