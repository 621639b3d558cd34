# VAULT6: an archive that was set up later cannot mend the first

**Open. Found by** a tester of backups and the archive.

**It takes** plain use, and then one lost pack

**Steps.** v0 has had an archive from the start. v1 sets up the second after it has dropped a claim's votes, as it does after 30 days. v0 loses that claim's pack. Copy from the second archive.

**Expected.** v0 serves the claim again.

**Got.** The second archive has no file of that name. Its pack for the same blocks is refused under either name, and v0 answers 503. The same holds for every pack whose votes had expired when v1 began. So one added after three years mends almost none of them, with no warning.

**Cause.** `writePack` (store/packing.go) packs whatever votes and notices the disk still has, and a pack's name and digest cover those. v1 never asks v0 for the expired ones. By the code, operators whose `keep` differs, and is under 6 h, also cut different packs (`endOfPack`).

**A cure that has not been tried.** Fetch missing votes from peers before packing. Or take another pack for the same blocks, checked against the seals.

**Runs.** 3 of 3. If both archives begin together, the copy mends it.

**Test.** `scripts/check-bugs VAULT6` is expected to show it.
