# HULL4: a claim that has queued gets no time for an update to spread, and is voided in two seconds

**Open. Found by** a tester of the core.

**It takes** plain use: a backlog, or a quarantine.

**Steps.** A claim waits 20 s for its turn. As it is first read, the sites go from 53 to 60 hours, and both figures pay. Two validators of four get the old copy for 8 s more.

**Expected.** it is paid, as it is with no queue.

**Got.** five readings in 1.8 s, and then undetermined. An appeal voids an accepted payout in the same way.

**Cause.** `outwaitsStale` in `steering/repeats.go` counts its 15 s from `q.Began()`, so any earlier wait uses them up. `TakeContested`, and the patiences in `afterTry` and `afterFailedTry` of `kernel/hold.go`, also ignore time in a queue.

**A cure that has not been tried.** Count from when the first divided reading's seats voted. A true disagreement then always takes 15 s. **JURY4's proposed cure, "`staleFor` after its stage did", keeps this bug.**

**Runs.** 4 of 4 with a backlog under `most_live=1`. With default settings, `WAIT=quarantine` and `WAIT=appeal` each showed it in 1 of 1. Four controls passed.

**Test.** `scripts/check-bugs HULL4` is expected to show it.
