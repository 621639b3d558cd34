# ST-21: one liar could cost a lagging node its vote records and events

**Found by** an independent review of the fixes of [ST-9](ST-9-blocks-by-the-drop.md) and [ST-11](ST-11-one-donor.md).

**How it showed.** An independent review read the fixes for [ST-9](ST-9-blocks-by-the-drop.md) and [ST-11](ST-11-one-donor.md) together, and staged the transfer. A liar's "pruned" makes a node that lags ask for a snapshot.
The honest donors have no checkpoint that is as new as it wants. At its second turn the liar gives the history without votes or notices, and the node stores that.
By reading, the loss stays, since applying the log does not write a height that is stored already.

**Cause.** A donor with no new checkpoint counted as lacking the records, though it had them all.

**Fix.** A donor says that it has nothing only if it has no more history than the asker. And that counts only for the heights up to a recovery, since only those can have a single donor.

**Test.** `TestDonorsWithNoNewCheckpointExcuseNoLiar`, in `internal/node/snapshot`. The stage of that package's older tests now says that its history came before a recovery.

**Cost.** None.
