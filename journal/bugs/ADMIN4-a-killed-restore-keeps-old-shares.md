# ADMIN4: a killed restore left plain keys on the disk

**Found by** a tester of the operator's tools.

**How it showed.** An old share outlived a change of shares, and `keys encrypt`.

**Cause.** Only the next restore removed what had been unpacked.

**Fix.** Whoever takes the directory's lock removes it.

**Test.** `TestWhatAKilledRestoreOrBackupLeftIsRemoved`.
