# ST-59: a kill at a restored node's first signature counted as a reboot

**Found by** an independent tester of [ST-40](ST-40-backup-from-before-joining.md)'s fix, which did not cause it.

**How it showed.** A node was restored, and all four were killed just as its `signed` appeared. Three started again, with no reboot, and the log stayed halted until `vouch`. That happened once by chance, and 5 times of 6 when it was aimed at.

**Cause.** The mark is written before its witness. A mark that is one ahead of a confirmed one counts as confirmed too, but this one followed none.

**Fix.** The witness is given such a mark's sum beforehand. Until the mark is written that confirms nothing, and the witness's other word stays as it was.

**Test.** `TestAFirstSignStateIsNeverOnDiskWithoutItsRollbackGuard`, in `internal/order`.

**Cost.** One more write to memory, at the first signature after a reboot or a restore.
