# DISK6: a damaged store on a disk of its own was not rebuilt there

**Found by** a tester of disks and backups.

**How it showed.** A mounted store kept its node from starting. A linked one was rebuilt on the main disk.

**Cause.** The directory itself was renamed.

**Fix.** The files of such a database move to a folder inside it. A start finishes a move that a crash has cut short.

**Test.** `TestALinkedStoreStaysOnItsDisk`. Only the script has tried a mount point.
