# TOOL4: a backup in the node's directory went into each later one

**Found by** reading the backup's code.

**Cause.** A backup takes every file that it does not know. So backups grew, and kept old shares that their operator meant to destroy.

**Fix.** Such a file is refused.

**Test.** `TestAHaltedNodeCanBeBackedUp`.
