# VAULT10: a wiped node never becomes ready, though a peer has every result of the lost pack

**Open. Found by** a tester of backups and the archive.

**It takes** ordinary faults: a lost pack and a lost disk

**Steps.** v0 to v2 share an archive. v3 has none, so it keeps every result, and drops old votes. The archive loses a pack. v0 loses its disk, and starts again.

**Expected.** v0 copies those results from v3, and becomes ready.

**Got.** v0 stays at the same missing block. It answers 503 for a claim that v3 serves, and can be neither backed up nor a donor. v3's disk stays the only copy.

**Cause.** A node with an archive wants all votes. `readLevel` (node/snapshot/history.go) refuses a height without them until `excused` counts more donors that lack them than could be liars. v1 and v2 never count: `sendHistory` (donor.go) breaks off when their archive fails, and says nothing.

**A cure that has not been tried.** Have a donor say that it lacks a height when its pack is lost. Or take the results at once, mark the height as lacking, and leave the votes to `Mend`. Votes may come later.

**Runs.** 3 of 3. If v3 still has the votes, v0 becomes ready.

**Test.** `scripts/check-bugs VAULT10` is expected to show it.
