# DISK4: a backup with no results replaced the good one

A tester of disks and backups found it on real processes.

Nothing asked whether a rebuilding node's data could run by itself. `custody.BackUp` now does. Test: `TestThereIsNoBackupOfMissingOrDamagedData`.
