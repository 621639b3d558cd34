# CORE2: among distant validators, a wait that times out gets 503 and not 200

**Open. Found by** a tester of the core.

**It takes** plain use, with validators about 240 ms or more apart as a round trip.

**Steps.** Four healthy validators. A claim is accepted, with the default window of two hours. Read it with `?wait=final&timeout=5s`.

**Expected.** 200 and `accepted`.

**Got.** 503, "it has not heard back from the log" or "the log is not moving", at every node. Plain reads beside them nearly always get 200. The share that fails grows with the delay one way: 0 of 16 at 80 ms, 5 at 120 ms, 7 at 150 ms and 16 at 250 ms. The project's own regions are up to 110 ms apart one way. With a long window, timing out is the usual way for a wait to end.

**Cause.** `find` in `internal/api/find.go` marks the reply as unsealed only once the timeout has passed. `hearBack` in `internal/api/sync.go` then needs a whole new round of the log within `waitSlack`, which is one second. A round takes longer than that whenever blocks are slow.

**A cure that has not been tried.** Keep the last view that a later block already covers, and serve that at the timeout. It costs nothing.

**Runs.** 3 of 3, and also on fe2fbafc. A fourth, on a very busy machine, lost plain reads too. The control, with no delay, got 200 on 16 of 16.

**Test.** `scripts/check-bugs CORE2` is expected to show it.
