# ADMIN2: a backup of keys that could not be opened replaced the good one

**Found by** a tester of the operator's tools.

**How it showed.** Two validators could not start from their only backups.

**Cause.** Keys were copied unread.

**Fix.** The directory is loaded first, as a node would load it.

**Test.** `TestABackupThatWouldNotRestoreLeavesTheEarlierOne`.
