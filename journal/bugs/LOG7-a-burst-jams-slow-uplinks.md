# LOG7: one burst jammed a validator with a modest uplink for good

A tester of the log found it: 2,000 claims at 10 Mbit/s, and the node gave 503 until it was restarted.

**Cause.** Requests left in entries of a megabyte. Each turn sent another copy, so all came too late. Votes and nonces waited behind them, and the log kept them for ever.

**Fix.** The outbox has a window of requests in flight, as TCP has, and all else passes those that wait. At most three copies of a large offer are on their way, and none goes twice to a member at one height. The log gives up an entry that can no longer count. `/readyz` gives 503 after 10 s in which no batch came back.

**Test.** `TestABurstOfRequestsLeavesNoFasterThanTheLogTakesIt`, and those of `internal/order/pool_transit_test.go`.

**Cost, and what was tried.** The window alone cured one slow node. Four still stalled, since each failed round repeated every offer and starved the next proposal. A node's first burst takes a few more blocks, while its window grows from 64 kB. One large request cannot be split, so a load of policies still needs an uplink that can carry it within a few blocks.
