# DISK2: after a snapshot, a node never again moved old votes

**Found by** a tester of disks and backups.

**How it showed.** Every move to cold storage failed with "keys must be added in strictly increasing order".

**Cause.** A block that is written twice may end its frames at other leaves, so a record lies in two frames.

**Fix.** The move passes over a record that it has copied. That also mends a store that is jammed already.

**Test.** `TestABlockThatWasWrittenAgainMovesToColdStorage`.
