# CRASHED1: if every node is killed and then diverges, the newest results are lost

**Open.** Found in writing [the recovery from a divergence](../divergence.md).

**How it shows.** `tallyhall recover --diverged` says that a block may have been sealed, and that no store has it. With `--accept-loss`, the results from that block on are given up, which are at most those after the last checkpoint. The requests are still on the log, so they are taken again, and their questions are heard again.

**Cause.** A store is not synced as it is written, since a replay of the log gives the same blocks again. A divergence is just the case in which it does not. It takes both faults at once, at every node that had the block.

**What was considered.** Syncing the store before each result is served would put a flush of its database in every block. After `kill -9`, but not after a loss of power, the lost blocks' frames are still in the segment files, so a recovery could index them again. Neither was built.

**Test.** `TestAResultOutlastsACrashAndADivergence`.
