# TOOL3: a halted node gave no backup beside damaged data

**Found by** a tester of backups.

**Cause.** The backup waited for a rebuilding that a halted node never makes.

**Fix.** It is refused only if the data in use is not whole, or a store that was set aside has more.

**Test.** `TestAHaltedNodeCanBeBackedUp`.
