# DAILY5: claims are charged tokens for seats that read nothing

**Open. Found by** a tester of daily work.

**It takes** an ordinary fault: one validator's model fails, or its node is down

**Steps.** one of four models answers 401. Make 14 claims on changing pages. Compare `questions --totals`, `app spending` and the nodes' metrics.

**Expected.** about the same sums.

**Got.** the models spent 105,362 input tokens, and so says the bill. The claims add up to 140,117, which is 133%. Over 82 claims I saw 141%. The figure is under each proof, so an insurer that passes costs on by claim overcharges.

**Cause.** `Bill.Take` in `internal/spending/bill.go` scales the reports up to every seat that was called. That includes a seat that is absent from the log, or has said that its model cannot be reached.

**A cure that has not been tried.** leave such seats out of the estimate. That changes a sealed figure. Otherwise, state the true error in COST.

**Runs.** 3 of 3. The control has four working models, and gives 101%.

**Test.** `scripts/check-bugs DAILY5` is expected to show it.
