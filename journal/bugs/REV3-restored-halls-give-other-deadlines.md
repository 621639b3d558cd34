# REV3: running and restarted validators got different deadlines for one hearing

A review of the code found it, with a stricter twin of the hall: 42 s against 59 minutes.

**Cause.** `Kernel.rejoin` raised a hearing's `LinksDue`, but not the copies from which duties are made.

**Fix.** It raises those too.

**Test.** `FuzzAWinter`. The twin in `internal/hall/twin_test.go` now compares duties, replies, results and notices, and the stage reads ahead and encodes snapshots late.

**Cost, and what was tried.** Roots never differed.
