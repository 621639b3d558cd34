# PRESS12: a feed that was abandoned long ago counts as silence, and closes a market on No

**Open. Found by** a tester of reading.

**It takes** an ordinary fault

**Steps.** Two papers report a launch in June 2026. One stopped building its feed in March 2025, and still serves it. Its newest entry and its `lastBuildDate` both say so.

**Expected.** That site is unheard.

**Got.** It is silent, and the market closes on No. No gap is shown. A feed that stalls during a market has the same shape.

**Cause.** `Articles.reach` in contract/read_listing_reach.go checks only a list's old end. Nothing asks whether it reaches forward to the period, and `lastBuildDate` is never read. Sitemaps are treated alike.

**A cure that has not been tried.** For a deadline's answer, ask for an entry or a stated build from after the period. A truly quiet site looks the same if it states no build, so let a template declare one.

**Runs.** 3 of 3, 1 on four validators. The control passed 3 of 3.

**Test.** `scripts/check-bugs PRESS12` is expected to show it.
