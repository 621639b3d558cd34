# KNOWN38: a logout cleared the witness, so that a restart counted as a reboot

**Found by** a study of the code.

**Cause.** systemd removes an ordinary user's files from `/dev/shm` when it logs out. Only a vote wrote the witness again, and a halted log has none.

**Fix.** A running node that is sure of its mark puts the witness back within a second. The guide and the service file ask for a system user, whose files stay.

**Test.** `TestARunningNodePutsBackARollbackGuardThatWasClearedAway`. No real logout was tried.

**Limit.** If the files go while the node is stopped, it finds just what a reboot on an old image leaves. A second witness in `/run/lock` was not tried: a service often cannot write there while its operator's commands can, and a stale witness is unsafe.
