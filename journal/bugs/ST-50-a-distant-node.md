# ST-50: a distant validator got nothing onto a busy log

**Found by** an independent tester of the fix of [H44](H44-censors-at-a-windows-end.md). The bug is older than that fix.

**How it showed.** Of 25 validators, one was 130 ms from the rest, each way. Nobody lied. All 58 appeals that were sent to it got 503 or no reply. At 90 ms, 10 of 41 got 409, though they were sent in time.

**Cause.** A node offers its entries to the proposers of this turn and the next. A distant one learns late whose turn it is, and its offer takes as long again. Once that came to about a block and a half, both had always made their blocks.

**Fix.** A node that gets nothing into three blocks in a row also offers to the proposers three and six turns on, for the next 200 turns (`order/pool_forwarder.go`).
In one run each, at 130 ms, all 41 appeals were then taken among 25, and all 42 among 7. The median reply took 1.5 s and 1.6 s, against 0.4 s at a near node.

**Test.** `TestADistantNodeGetsItsEntriesOntoABusyLog`, in `internal/order`. Without the fix its entries took 13 and 29 blocks, at the median of two runs, and with it 2 or 3. On a machine so busy that blocks are slower than the delay, it passes either way.

**Cost, and what failed.** Such a node sends three times the offers, as does one that three censors in a row have passed over. A round trip of over seven blocks is still too long, since older offers are dropped.
A first attempt reached further only while it was stalled, so that every entry waited three turns first. On a busy machine 7 of 41 appeals then still came too late.
