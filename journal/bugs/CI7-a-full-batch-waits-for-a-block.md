# CI7: a test of distance failed by chance, and the outbox dropped claims that it could have sent

**Found by** CI. `TestDistanceIsNotTakenForCongestion/5s` failed in some runs, and in 50 of 60 under the race detector.

**Cause.** The test ran in virtual time, but virtual time does not fix the order of goroutines. It handed the outbox 200 claims in one instant, and the sender could wake after any of them.
If it woke early, it sent a batch of one or two claims. The others then waited a second for a block, though they filled the window and no later batch could have held more.
Over trips of 5 s, that second put each growth of the window out of step with the blocks, and about a hundred claims were dropped, to be sent again by their clients.

**A wrong guess.** It first looked like a fault of the test alone. Its log returned a late batch after 9 s, where every trip was meant to take 5. But with exact trips, and the early waking forced, claims were still dropped.

**Fix.** Requests that fill the rest of the window leave at once, as a full segment does in TCP. That adds at most one batch for each block, and only at a node whose window is full.

**Test.** The same test, with the same rate, trips and limit. It now decides when the sender wakes, and tries three orders: claims that come evenly, groups that the sender finds whole, and groups of which it finds only the first.
The last failed in every run without the fix. All passed in 25 runs of 25 under the race detector.
