# LEAD8: a backup with a flipped bit replaced the good one

**Found by** a tester of leads.

**How it showed.** It said "Saved", and restored nothing.

**Cause.** Files were copied unread.

**Fix.** The data is scrubbed first, on a disk that keeps its changes in memory.

**Test.** `TestABackupThatWouldNotRestoreLeavesTheEarlierOne`.

**Cost.** One more reading of all the data.

**What the check then found.** On a busy machine the log was pruned between the copy of the store and its own, so the two did not meet. A node now prunes nothing while it makes those copies. That race has no test that fails every time.
