# A note for CometBFT's maintainers

We embed v0.40.1. These are the faults that we think are CometBFT's, with what we do about each. Those of block sync and of the
write-ahead log come from the time when we ran [a whole stock node](stock-or-ours.md), and do not touch us now. The first is a matter of
security, and should go to its maintainers in private. None has been sent yet.

1. **One proposer can stop every validator.** `State.voteTime` takes `ProposalBlock.Time` plus a millisecond, even when that block
   has failed validation and the vote is for nil. With a block dated 9999-12-31T23:59:59.999999999Z the vote's time cannot be encoded,
   and signing it panics: "timestamp … after 10000-01-01". We saw that with our own copy of that rule, and have read but not run the
   original. *Suggested:* use a block's time only in a vote for that block. Our signer does (`TestABlockAtTheEndOfTimeSetsNoClock`).
2. **A small block can be costly to decode.** Two bytes make an empty `CommitSig`, so a proposed block of 4 MB holds two million, and
   `addProposalBlockPart` decodes them under the lock of consensus. Block sync counts signatures before it decodes, and consensus does not.
   We hold back the last part of such a block (`cheapToDecode`).
3. **A padded block cannot be synced.** Consensus accepts any encoding of a block, and commits to the hash of its parts. Block sync
   encodes the block afresh, gets other parts, and blames the peers that served it. We found this by reading.
4. **A block may name any validator as its proposer.** We refuse one that does (`TestABlockMustNameItsRealProposer`).
5. **A forged vote costs its sender nothing.** `tryAddVote` only logs it, and does not tell the reactor. We check one vote in 16 ourselves.
6. **Stopping can hang.** If consensus has panicked, block sync waits in `IngestVerifiedBlock` until consensus is stopped, and the switch
   stops its reactors in no fixed order. [closing-the-log](closing-the-log.md) has another such case.
7. **A peer that claims a great height costs CPU.** Block sync starts a goroutine for each height up to its limit, and each polls for a
   peer. With three such liars among 15, that was 8% of a node's CPU, besides scheduling.
   It also queues up to 1,000 blocks for a peer that asks and does not read.
8. **A write-ahead log that cannot be flushed is only logged,** and the node goes on without voting.
9. **`MaxDataBytes` keeps 3.3 kB for each validator,** whatever kinds of key the chain allows. That is 1.3 MB of a block at 400 validators.
10. **A debug line is built after every prevote,** whether or not it is logged. At 400 validators it was 22% of all that a node allocated
   ([node CPU](node-cpu.md)).
11. **A block may end with an empty part.** `Part.ValidateBasic` accepts it, so a block of a whole number of parts can be proposed with one more.
   `NewPartSetFromData` then gives another header, and the block cannot be proved from its bytes. We refuse such a part (`TestABlockWithAnEmptyLastPartGetsNoVote`).
12. **A peer that hangs up can crash a node.** With `adaptive_sync`, `blockIngestorRoutine` peeks at a block, checks it, and calls `PopRequest`, which reads
   `r.getBlock().Time`. If its peer was removed meanwhile that is a nil pointer, which nothing recovers. It [killed a healthy node](promises-under-faults.md#findings),
   and is a matter of security too. We do not run block sync.
