# ST-19: a node that skipped a round stayed locked against the rest

**Found by** reading CometBFT beside our gossip. The record does not say who read it.

**How it showed.** It was found by reading CometBFT beside our gossip, and then staged. A node is locked on X, and lags. It hears the polka for Y of round 1 before it enters that round, and the votes of round 2 take it on before it has voted there.
It then holds that polka, and is still locked. By reading, if the others are locked on Y and the liars fall silent, no round ever succeeds.

**Cause.** Consensus ends a lock only at the moment when a prevote arrives, and only for a round that it has reached. The stock reactor sends a peer only the votes of its own round, and ours sends the next round's too. A liar could do so to either.

**Fix.** On entering a round, the node applies consensus's own rule to the polkas of the rounds since its lock (`releaseStaleLock`, in `order/comet_seam.go`).

**Test.** `TestALockEndsAtALaterPolkaInARoundThatWasSkipped`, in `internal/order`.

**Cost.** This writes to three of consensus's fields, which are public but not meant for that.
