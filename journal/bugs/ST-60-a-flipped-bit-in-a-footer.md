# ST-60: one flipped bit in a cold file, or in the statements' index, crashed validators

**Found by** an independent tester of the operator's tools.

**How it showed.** Four nodes shared `cold_records`, and one bit near the end of a file was flipped. A read of the result got no reply at any of them. Two keepers exited while they repaired a third,
and a node that needed a snapshot exited at every start. The same bit in `data/statements/index` ended a node at its first read of a statement, after every restart.

**Cause.** Both kinds of file were in old formats of Pebble's tables, whose footer has no checksum. The bit turned the version into one with columns, and Pebble panics if such a table names no schema.

**Fix.** A panic while a cold file is read counts as damage to that file (`store/cold.go`), so its records get 410. Their format stays, since those files are kept for years.
Pebble reads the index on goroutines of its own, where no panic can be caught. So the index now has the newest format, whose footer has a checksum, and a damaged one is made again as before.
A read of a result no longer opens a cold file at all: see [ST-61](ST-61-a-silent-cold-disk.md).

**Tests.** `TestNoFlippedBitOfAColdFileGivesAPanicOrAnotherRecord`, in `internal/store`, and `TestAnIndexWithADamagedFooterIsMadeAgain`, in `internal/api/statements`. Both panic without the fix.

**Cost.** The read that finds the damage may fail, once. The new format caused [ST-66](ST-66-an-empty-key-in-the-index.md).
