# HEAR5: an appeal paid over a late correction that failed for a moment

A tester of hearings listed corrections after a claim's dates, and had them give 404, or go down and leave the feed.

**Cause.** They were passed over like a barred column of corrections, and no excuse named them.

**Fix.** One whose title has the words gets a patience. An excuse names one that is down.

**Test.** `TestACorrectionThatLeavesItsFeedDuringAWaitStillCounts`.

**Cost.** A sequel behind a paywall can delay an appeal by a patience.
