# DISK7: a backup that found no room could stop the node

**Found by** a tester of disks and backups.

**How it showed.** In 2 of 33 failed backups, the node exited with "no space left on device".

**Cause.** The backup wrote until the disk was full, and so could its copies of the databases.

**Fix.** Each leaves the node half of its room, or 1 GiB if that is less.

**Test.** `TestABackupStopsShortOfTheNodesRoom`. The script then ran 150 turns with no exit.

**Cost.** A backup to the same disk fails sooner.
