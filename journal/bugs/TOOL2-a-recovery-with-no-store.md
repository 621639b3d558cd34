# TOOL2: recover succeeded when nobody had a store

**Found by** a tester of backups.

**Cause.** It looked only at the logs.

**Fix.** Each operator also posts where it could replay from. If nobody can, it refuses before anything is signed.

**Test.** `TestALogThatNobodyCanReadIsNeitherRunNorRecovered`.

**Cost.** Each run of `recover` reads the whole store.
