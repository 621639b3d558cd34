# DIAL6: a dry run of an upgrade filled the disk, and stopped the running node

**Found by** a tester of the operator's tools, on a disk with less free room than the store takes, under load.

**How it showed.** Each trial filled the disk for an instant, and advised another try. At the twentieth or later, the node wrote in that instant, and stopped.

**Cause.** The trial copied every segment with no look at the room. It is DISK7 in another command.

**Fix.** Beside a running node, the trial leaves as much room as a backup does. It refuses before it copies, if the copy would not fit. What the conversion then writes cannot be known beforehand, so it watches the disk, and gives up once the node's share is touched. Lack of room no longer brings the advice to try again.

**Tests.** `TestATrialOfAnUpgradeLeavesARunningNodeItsRoom` and `TestAJobThatOutgrowsItsRoomIsStopped`.

**Cost.** A trial that would only just have fitted is refused while the node runs.
