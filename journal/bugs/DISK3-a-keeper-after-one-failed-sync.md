# DISK3: after one failed sync, a keeper piled up copies that no erasure reached

**Found by** a tester of disks and backups.

**How it showed.** An erased text was in the file about 30 times, and every claim with a statement got 503.

**Cause.** A failed sync was remembered for good, and each later try appended before it looked. Those entries were never indexed.

**Fix.** After a failed write or sync, the next use overwrites and cuts off all that was not synced, and makes the index again. It is cut, and not synced again, since the system may have dropped those pages.

**Test.** `TestAFailedSyncIsGotOverAndLeavesNoCopy`.

**Cost.** One reading of the file after each failure.
