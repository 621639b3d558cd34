# CORE4: after a restart, a result that the node has served gets 503 for as long as the log is halted

**Open. Found by** a tester of the core.

**It takes** an ordinary fault. The log halts within a block of a result, and the node restarts.

**Steps.** Wait for a final result at node 0. Kill all four nodes as it comes, and start nodes 0 and 1. Read it again.

**Expected.** the same result and proof. Older results are served.

**Got.** 503, "it is catching up", at both nodes, for as long as we tried. Node 0 has the block, and has caught up with all that exists.

**Cause.** `serveEarly` and `sealOf` in `internal/node/replica/early.go` serve a seal that came beside the log, and keep it only in memory. The store takes seals only from blocks, and no block brought this one. So `look` in `internal/api/find.go` finds the result unsealed. Every result of that block is affected.

**A cure that has not been tried.** Write an early seal to the disk before serving it, and read it at the start. A write with no sync would cover a killed process. A loss of power needs a sync for each block with results.

**Runs.** 3 of 3. The control kills three seconds later, and the result is served. fe2fbafc served it in 5 tries of 5.

**Test.** `scripts/check-bugs CORE4` is expected to show it.
