# READY1: a node that had become ready lost the history that it had just fetched

**Found by** the new test of [VAULT8](VAULT8-a-node-dropped-its-copy-before-keep.md).

**How it showed.** A wiped node fetched its old results, became ready, and was killed a few seconds later. It came back without most of them. By then the other copies were gone, as they could be if operators replace their disks in turn.

**Cause.** The store syncs nothing as it writes, since the log can give recent blocks again. That is not so of old history, and readiness did not wait for a sync.

**Fix.** The store is flushed before it shows its hole to be filled.

**Cost.** One flush for each rejoin.

**Test.** `TestAHoleThatWasFilledStaysFilledAfterAPowerLoss`.
