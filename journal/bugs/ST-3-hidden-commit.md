# ST-3: one liar halted the log with two proposals

**Found by** an independent review of storage.

**How it showed.** A proposer gave A block Y, and B and C block X. It showed its precommit of X only to A, gave B and C one for nothing, and fell silent. A waited for X for ever, and B and C lacked a quorum.

**Cause.** Consensus keeps one vote from each validator, unless it is told that a block has a majority. Our gossip told it only of the polka for a node's valid block. The stock reactor also tells of precommits.

**Fix.** A node shows a majority whole whenever that has not ended the height: a commit for a block that it lacks, and the polka of every round that it has left (`order/gossip_majority.go`).
Those who precommitted the block hold it, so they commit, and serve it to the rest.

Reading the stock reactor beside ours showed two more faults of the same kind, which this also mends:
- A node that locked again, in a round whose proposal it never saw, did not show that round's polka.
- A claim of a majority was believed unchecked. Each claim lets every liar's second vote in, and an honest node passes those on, which counts against its allowance at its peers. Now every signature is checked first, and a false claim is junk.

**Tests.** `TestOneLiarCannotLeaveAMemberWaitingForACommittedBlock`, `TestEveryPolkaThatANodeHasActedOnIsShown` and `TestAMajorityThatIsNoneIsJunk`, in `internal/order`.
The first used to skip if it could not split the members in 30 tries, and now fails.

**Cost.** A new kind of frame, which older nodes take for junk. A node that sees a commit before its block sends each peer about 100 bytes for each validator. A majority that a node lacked has its signatures checked twice.
