# PRESS22: four reports of Yes on one site are a conflict

**Open. Found by** a tester of reading.

**It takes** plain use

**Steps.** A June market. Each paper reports launches on 3, 10, 17 and 24 June. A rebuild on 2 July gave every page that time of change, so none supersedes another.

**Expected.** Yes, as with three launches.

**Got.** Each site is unclear, with `many_statements`. The answer is `sources_conflict`, and the market stays open for as long as the pages stand.

**Cause.** `reportsOf` in evidence/statements.go counts answers that differ only in `when`, though all lie inside the period and have one award. The limit of three is documented, but was meant for rival figures. PRESS21 has the same root.

**A cure that has not been tried.** In `Within`, keep one report of those that are inside the period and otherwise equal. A withdrawal must still count.

**Runs.** 2 of 2, 1 on four validators. The control passed 2 of 2.

**Test.** `scripts/check-bugs PRESS22` is expected to show it.
