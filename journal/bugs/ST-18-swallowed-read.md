# ST-18: one failed read at a start got a sound log thrown away

**Found by** an independent review of storage.

**How it showed.** A read failed while the log was opened. The log believed that its blocks began at 1, the next pruning found one missing, and the log was set aside as damaged.

**Cause.** Pebble's iterator forgets the error of one search when it begins the next, and we looked only after the second.

**Fix.** The error is checked in between, and the start fails with it.

**Test.** `TestAFailedReadAtTheStartIsNotSwallowed`, in `internal/order`.

**Cost.** None.
