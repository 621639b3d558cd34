# OPS10: a backup from before an upgrade disabled its validator for good

**Found by** a tester of operators' tools, who restored it with the old release and upgraded again, as the guide says.

**Cause.** That release rewrote `signed` without the recovery's `planned`. No header put that right, so the node checked every batch against another history.
And having once consented, it tried to take part again.

**Fix.** A decided header says which recoveries were planned. A validator whose key has voted since, or whose data is older than the stop, follows the certificate as a latecomer.

**Test.** `TestABackupFromBeforeAnUpgradeCatchesUp`.
