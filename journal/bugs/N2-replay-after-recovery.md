# N2: after a recovery, replayed batches paid a false claim or halted every node

**Found by** two independent reviews, one of keys and seals and one of storage.

Also found as ST-8.

**How it showed.** After `recover --accept-loss` the log goes over the same heights and hearing numbers again. One validator of four kept the batches of
the lost blocks, and proposed them again. With the old commitments, a port that was closed for 3 hours was paid on an old answer of 69. With the
old shares of seals, every node concluded that it had diverged, at every start.

**Cause.** A batch was signed for a network and a height, and a salt followed from a hearing's number alone. Only the mark knew of a recovery.

**Fix.** A recovery is part of the history (`order/restart_history.go`).

- Every header lists the recoveries below it, so a vote for a block names its history.
- A block tells its readers which history it is in. Batches are signed for that, and the outbox sends again what it had signed for another.
- The log's own nonces name it too. An old one could have halted its maker as "taken over".
- A salt is derived from the seed of the hearing's draw, as well as its number.

The review proposed signing each batch over a recent block's hash. That would have put a hundred hashes in each checkpoint, and mended neither nonces nor [ST-15](ST-15-abandoned-blocks.md).

**Tests.** `TestVotesFromBeforeARecoveryPayAFalseClaim`, `TestSharesFromBeforeARecoveryHaltEveryNode` and `TestBatchesThatARecoveryGaveUpDoNotHaltTheNetwork` on real
processes; `TestANonceThatARecoveryGaveUpDisplacesNobody`; `TestWhatWasSignedBeforeARecoveryIsSentAgain`.

**Cost.** The formats of headers, batches and nonces differ after a recovery, by 17 bytes in a header for each. Salts differ always. The first block after a recovery holds no batch that counts.

**Left.** A vote for no block names no history. Nodes drop the old ones by their signed time, as before.

A hearing that was drawn at or below the recovery's block keeps its seed, and so its salts. If those were revealed in the blocks that were given up, liars can read its new commitments before they make their own.
They have read the same seats' answers already, so new salts would hide little. Its seats and their order do not change, and the bounds on a committee hold however liars choose their votes. That is by reading, and was not staged.
