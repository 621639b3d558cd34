# ST-24: the tests failed on a system with no `/dev/shm`

**Found by** an independent review.

**How it showed.** An independent review pointed `TALLYHALL_WITNESS_DIR` at a place that does not exist, which is how macOS looks to a node. The demo ran, and ran again in the same directory.
But `TestNodesThatWereAllOffForLongSyncRecoveriesWithEachOther` failed, and so would `scripts/check`.

**Cause.** Since [ST-7](ST-7-old-image.md), nodes with no witness restart a halted log only if every member is back. That test, like others, leaves one away.

**Fix.** If there is no place for witnesses, `scripts/check` gives its tests a temporary one. No test rolls that directory back, so it need not be in memory.

**Test.** None of its own. The test above passed under those lines of the script. Neither the whole script nor macOS was tried.

**Left.** On such a system a plain `go test` needs `TALLYHALL_WITNESS_DIR` set to some directory.
