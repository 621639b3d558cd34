# BRIM4: windows run on while every node refuses appeals, so a timely appeal is never heard

**Open. Found by** a tester at the limits.

**It takes** plain use, with all nodes behind the log. The script uses BRIM1 for that.

**Steps.** Send appeals 0.8 s before `appealable_until`, and retry at each node in turn. Meanwhile the nodes fall behind.

**Expected.** 202, sooner or later.

**Got.** 503 from every node throughout the stall, and then 409. In one run with wider margins, appeals that were 3.3 s early were lost. Only a window's end is exposed.

**Cause.** `node/backend.go`, `Submit`, refuses appeals too once a node is 12 blocks behind (`checkLag`). But the node signs seals until it is 30 to 60 behind (`node/work.go`, `isStale`). Each late seal lets the clock run on (`hall/clock.go`, `headroom`).
Curing BRIM1 removes this trigger and will make the script pass. By reading, any overload of all nodes leaves the same gap.

**A cure that has not been tried.** carry appeals to the log however far behind the node is. Or hold windows, as `HoldWindows` does, while seals are over 12 blocks late. Windows then last longer.

**Runs.** 3 of 3 on 8 cores, with 23 to 28 appeals lost in each. With a margin of 1.5 s, 1 of 2. The control passed.

**Test.** `scripts/check-bugs BRIM4` is expected to show it.
