# ADMIN1: a backup of an unmounted disk replaced the good one

**Found by** a tester of the operator's tools.

**How it showed.** It said "Saved", and held no results.

**Cause.** An empty `data/` was taken for that of a new validator.

**Fix.** A backup with data must have a log and a store that a network could be recovered from.

**Test.** `TestABackupThatWouldNotRestoreLeavesTheEarlierOne`.
