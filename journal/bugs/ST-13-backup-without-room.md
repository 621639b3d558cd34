# ST-13: a backup that found no room hung the node

**Found by** an independent review of storage.

**How it showed.** The node served nothing, ignored SIGTERM, and did not exit.

**Cause.** The backup's copy of the log was written through the fuse, which stops a failing goroutine for good. That one held a lock that the node needs to end.

**Fix.** The fuse guards only the log's own files, so the backup fails alone. If the log's disk fails meanwhile, the backup returns that error.

**Test.** `TestABackupThatFindsNoRoomReturns`, which now also expects the log to go on. So it does in the review's script, on a real file system with 32 kB free.

**Cost.** None.
