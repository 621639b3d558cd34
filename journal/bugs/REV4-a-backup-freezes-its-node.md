# REV4: a backup that had to copy the index froze its node

A review of the code found it. It shows where hard links fail, as with a store on a disk of its own.

**Cause.** `Index.Backup` copied under the lock that each new result needs.

**Fix.** It holds only a lock against the removal of merged tables.

**Test.** `TestABackupThatCopiesHoldsUpNoResult`.

**Cost, and what was tried.** Merged tables stay on disk until the copy ends.
