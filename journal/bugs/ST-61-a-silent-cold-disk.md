# ST-61: a cold disk that did not answer hung reads of results, and kept a node from a snapshot

**Found by** an independent tester of the operator's tools.

**How it showed.** The mount of `cold_records` stopped answering, as NFS does when its server is away. Reads of old results hung, and so did erasures and a claim that was sent again.
No warning was logged. A node that needed a snapshot closed its API, and never installed it.

**Cause.** Every look at an ended question read its vote record, wanted or not. And only one call to the cold disk had a time limit.

**Fix.** The record is read only for a request that uses it. Every call to the cold disk has a limit (`store/limiter.go`): 10 s for a read, and 30 s for each step of a write.
- A read that is given up gets 503. With 410, or a list without it, a record that is only slow would pass for gone.
- A move that is given up logs the warning, and keeps the records.
- A call that hangs holds a thread, so at most 32 reads are under way.
- There is one write at a time. One that was given up keeps that place until it returns, or it could land on the next file after that was checked.

**Tests.** `TestASilentColdDiskHoldsBackNoResult`, in `internal/node`. `TestAMoveGivesUpOnASilentDiskAndLosesNothing` and `TestReadsGiveUpOnASilentDiskAndHoldFewThreads`, in `internal/store`.

**Cost.** While the disk is silent, an old question's record, export and statements get 503 after 10 s. The list of statements needs the record, for the reasons of appeals.
A stop, or a snapshot, can wait 30 s for a write. A cold file is synced every 4 MB, and a disk that takes over 30 s for that gets no records.
