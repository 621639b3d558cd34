# DISK1: one repeated claim made every node give up its store

A tester of disks and backups found it on real processes.

A sweep's open question was sent again, and its block had no level. `Store.Level` took any missing level for damage. It now returns `ErrNoLevel`, and only the scrub of a sealed height calls that damage. A start takes back a sound store, which costs a reading of it. Tests: `TestAHeightWithNoLevelIsNoFailure`, `TestOnlyASoundStoreIsTakenBack`.
