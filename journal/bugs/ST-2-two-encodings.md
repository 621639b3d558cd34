# ST-2: one block in two encodings put honest nodes into a crash loop

**Found by** an independent review of storage.

**How it showed.** A proposer gave one member its block with the header last, or with another round in its last commit, and gave the rest the plain one. That member's consensus panicked when the majority formed, and again at every start.

**Cause.** Consensus takes two blocks with one hash to be the same. But the hash fixes neither the encoding, nor the height, round and block that the last commit names. The notes that led to the panic were synced, and replayed at each start.

**Fix.**
- Consensus gets a block only if it encodes to the same bytes again, and its last commit names the right height, block and round. The round is known without checking a signature if the commit shares
  over a third of its signatures with the one that this node holds, as it nearly always does. Otherwise all are checked.
- It gets no part until the whole block has passed. Before, only the last part was held back, so a restart between two parts let an unchecked block through.
- Notes that cannot be replayed are dropped, and the node starts without them. Its blocks stay, and its mark keeps it from voting against what it has forgotten.

**Tests.** `TestOneBlockInTwoEncodingsStopsNoHonestNode`, `TestARestartLetsNoUncheckedBlockThrough` and `TestNotesThatCannotBeReplayedAreDropped`, in `internal/order`.
The first used to skip if it could not split the members in 30 tries, and now fails.

**Cost.** Each proposed block is decoded and encoded once more, and consensus hashes its parts after the last has come, and not as they come. That was not measured.
