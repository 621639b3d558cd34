# TIME3: the backup of a restored node that had halted replaced a newer one

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** A node was restored from an old backup, and halted on blocks that a recovery had given up. Its daily backup said "Saved", and replaced one with 30 more results.

**Cause.** The fix of [DIAL4](DIAL4-backup-while-catching-up.md) covered a running node and a stopped one. A halted one was not told that it would replace a file.

**Fix.** A halted node is held to the same checks as a stopped one.

**Test.** `TestAHaltedNodeCanBeBackedUp` in `internal/node`.
