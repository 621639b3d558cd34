# ST-71: a crash while taking packs passed for damage

**Fixed.** **Found by** an independent review of the archive, before any release had one.

**How it showed.** A node with an old disk was taking packs from the archive, and lost power while those were still below its checkpoint. Its store then said that it was damaged, which has a node rebuild it. No answer was wrong.

**Cause.** The index may lag behind the packs that are being taken, since no hall can start from below them. But one could still start from that checkpoint.

**Fix.** A pack that the checkpoint covers is dropped in the ordinary way, with its index first (`store/adopting.go`).

**Test.** `TestPowerLossWhileAdoptingBelowACheckpointIsNotDamage`, in `internal/store`, cuts the power at every write, and fails without the fix.
