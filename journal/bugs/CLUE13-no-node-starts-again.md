# CLUE13: after a divergence, no node starts again, and no result can be read

**Found by** a tester who followed up old leads, and by a tester of hearings in [JURY5](JURY5-an-appeal-during-a-review.md).

**How it showed.** All nodes were stopped in good order and started. Each set its store aside as damaged, and waited for a snapshot that nobody had. Every result got 503, and `recover` refused.

**Cause.** The replay gave another root because of [CLUE1](CLUE1-a-refused-vote-stays-in-a-cache.md). But the harm came from `Replica.root`, which took any such difference for damage to the disk. A fault of the program strikes every node alike, so no peer is left to rebuild from.

**Fix.** A node that diverges keeps its store, and serves its final results. It replaces its checkpoint only by a whole snapshot from peers that are still sealing. If none is, the operators run `tallyhall recover --diverged`, which also takes back the stores that rules 5 had set aside. See [Going on after a divergence](../divergence.md), which also says what that costs.

**Tests.** `TestAReplayThatDiffersReplacesNothing`, `TestANetworkThatDivergesKeepsItsResultsAndGoesOn` and `TestANodeThatDivergesAloneGetsItsPeersState`.
