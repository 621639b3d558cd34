# ST-22: the witness let one old image pass, barred sound disks, and could be made to overwrite a file

**Found by** an independent review of the fix of [ST-7](ST-7-old-image.md).

**How it showed.** An independent review of the fix for [ST-7](ST-7-old-image.md) staged three faults.
- An image from just after a founding or a recovery was not barred, though the witness knew of later votes. `vouch`, or a full roll call, then let it sign again.
- A sound mark was barred by the witness of another network that had had its directory, or of a history that a recovery had given up, if that recovery was run where the witness was out of reach.
- Once the witness's directory had been cleared away, as systemd does when a user logs out, no witness was kept. Another user could then make that directory, with a link in it, and the node wrote over whatever the link named.

**Cause.** The witness did not say of which history it was, so a mark with no vote was excused, in case it came from a recovery. And its directory was checked only at the start.

**Fix.** The witness names its log and its latest recovery, and the exception is gone. The directory is made and checked at each use.

**Tests.** `TestARollbackGuardBarsASignStateFromBeforeTheFirstVote`, `TestARollbackGuardOfAnotherHistoryBarsNobody` and `TestARollbackGuardOutlastsItsDirectoryAndWritesInNobodyElses`, in `internal/order`.

**Cost.** Two more system calls for each signature. A witness of the old format counts as none.
