# DUES10: a back-test of `earthquake_cover` misses a loss that a network pays

**Open. Found by** a tester of payments.

**It takes** plain use

**Steps.** Three shocks each earn 1,000: M7 at hour 0, M6.5 at hour 166, and M6.2 at hour 172. The last two are on one day. The hours clause is 168 hours. Back-test the policy, and watch it on a network.

**Expected.** 2,000 from both.

**Got.** The back-test gives 1,000, and lists no doubt for that day. The watch pays 2,000.

**Cause.** `History.everyDay` (`lab/backtest/claims.go`) asks once a day, and this template answers with the day's strongest shock. It never looks behind that, as a watch does with `incident.from` and `before`. An edge of cover within a day would hide a loss in the same way.

**A cure that has not been tried.** If the template has those args, ask again on each side of every loss that is found. That costs two claims for each loss.

**Runs.** 4 of 4. The control, with the shocks on different days, passed 2 of 2.

**Test.** `scripts/check-bugs DUES10` is expected to show it.
