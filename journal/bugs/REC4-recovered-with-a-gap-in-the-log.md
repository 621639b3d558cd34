# REC4: `recover` said "Recovered" though no store could reach the newest log

**Found by** a tester of operators' tools. Three validators came back from backups older than `keep_log`, and the fourth had its log but no store. No node ever answered, and no loss was told.

**Cause.** The check compared the newest checkpoint with the lowest first block of any log, as if the logs were unbroken from there.

**Fix.** It follows the logs from that checkpoint. At a gap it refuses, names the missing blocks, and says which logs to move aside before `--accept-loss`.

The tester's lead of a store with no log, beside a log with no store, ended just as dead on real nodes. There `recover` now asks for a copy of that log, with which the network came back whole.

**Test.** `TestARecoveryNeedsEveryBlockFromAStoreOn`.
