# LEAD8: a backup with a flipped bit replaced the good one

A tester of disks and backups found it on real processes.

Files were copied unread. The data is now scrubbed first, on a disk that keeps its changes in memory. That costs one more reading of it all. `TestOnlyASoundStoreIsTakenBack` shows that the same check finds a spoilt segment.
