# LEAD18: a kill during a backup left `data/staging`

**Found by** a tester of leads.

**How it showed.** Its links pinned files that the node had dropped.

**Cause.** Only the next backup removed it.

**Fix.** Whoever takes the directory's lock removes it.

**Test.** `TestWhatAKilledRestoreOrBackupLeftIsRemoved`.
