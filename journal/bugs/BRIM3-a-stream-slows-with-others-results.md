# BRIM3: a neighbour's ten results a second make your stream four times slower, or worse

**Open. Found by** a tester at the limits.

**It takes** plain use, with the default window of two hours.

**Steps.** An insurer makes 4,000 claims a second, and then reads its `question.accepted` events. Do that alone, and then beside an application with ten results a second.

**Expected.** about the same speed.

**Got.** 36,000 events a second alone, and about 8,000 beside the neighbour.
At 8,000 claims a second, a live reader that had slipped behind got only about 2,000 a second. It fell 600,000 events behind, and caught up only after the load had dropped.

**Cause.** `store/write.go`, `addNotices`, marks the application in each block where it has a notice. `replica.HistoryOf` takes the next 384 marks, and proves someone else's result for each.
Those lie in 384 blocks, and only 128 Merkle trees are cached (`recentTrees`). So every page builds them all again. `api/feed.go`, `eventsAfter`, then sends 384 notices and discards those proofs.
Webhooks use the same function. The reader also evicts the trees that others need.

**A cure that has not been tried.** read the notices first, and take only results up to the last of them. Prove only results that will be sent.

**Runs.** 3 of 3 on 8 cores. The control passed.

**Test.** `scripts/check-bugs BRIM3` is expected to show it.
