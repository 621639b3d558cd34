# ST-42: a flipped bit outside `data/` made a webhook skip results, or kept a node from starting

**Found by** an independent tester of the operator's tools.

**How it showed.** One bit turned a webhook's cursor from 10 into 30. Results 11 to 30 were never posted, and it showed no trouble. A bit that spoilt the JSON, or one in `epochs.json`, ended the node at every start.
Also, `backup` and `keys encrypt` failed if the directory or `shares/` was a mounted disk, with a `lost+found` that only root can read.

**Cause.** `webhooks.json` had no checksum, and nothing mended a file outside `data/`. Both commands took every entry of a directory for the validator's own.

**Fix.** The webhooks are kept in two files, each with a checksum, and a start writes a damaged one again from the other (`webhook/file.go`). To drop the hooks would have stopped deliveries in silence, so with both damaged the node still refuses to start.
A start cuts a damaged `epochs.json` back to the epochs that still hold, and the node writes the rest again (`home/epochs.go`). Both commands pass over `lost+found`.

**Tests.** `TestNoFlippedBitChangesAHook` in `internal/api/webhook`, `TestANodeWritesADamagedFileOfEpochsAgain` in `internal/node`, and `TestTheLostAndFoundOfAMountedDiskIsLeftAlone` in `internal/node/home`.

**Cost.** `webhooks.json` has a new format, and each save writes two files, at most once a second for the cursors. That was not timed.
A node no longer holds its peers to the epochs that it has cut away, just as if it had lost the file.

**Found by an independent tester of the fix,** as a lead that a test then proved. If `webhooks.json` was missing beside a sound copy, every hook was dropped in silence. Now a missing file is written again like a damaged one, so to drop the hooks, remove both.
The test is `TestEitherFileOfTheHooksMayBeLost`.
