# ST-26: a witness on a disk confirmed an old image

**Found by** someone whom the record does not name.

**How it showed.** `TALLYHALL_WITNESS_DIR` could name any directory. One on the validator's own disk went back with that disk's image and confirmed the old mark, so [ST-7](ST-7-old-image.md) was back, with no warning.
`TestNodesFindASecondHistoryByThemselves` makes its fork in just that way.

**Cause.** The guide said that the directory must be in memory, and nothing checked it.

**Fix.** On Linux, a directory that is not on a tmpfs or a ramfs is not used. The node warns at its start, and every restart then counts as a reboot.

**Test.** `TestARollbackGuardOnADiskConfirmsNothing`, in `internal/order`.

**Cost.** Tests that keep a stand-in for memory on a disk now say so, with `TALLYHALL_TEST_WITNESS_ON_DISK`. On other systems a disk in memory looks like any disk, so the operator's word is taken, as is the system's for `/dev/shm`.
