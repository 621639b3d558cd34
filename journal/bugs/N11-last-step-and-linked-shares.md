# N11: joining could not resume after a crash in its last step, and a backup left out linked shares

**Found by** an independent review of keys and seals.

**How it showed.** After a crash just behind `keys.json`, every rerun of `found join` failed. After one just before `signed`, the rerun left the node with no mark.
And a backup passed over `shares/` if that was a link.

**Cause.** The keys were written first, and a directory with keys was taken for whole.

**Fix.** The keys are written last, after the mark. For the backup, see [ST-12](ST-12-partial-backups.md).

**Tests.** `TestJoiningGoesOnAfterACrashInItsLastStep` and `TestABackupHoldsSharesThatAreBehindALink`. The review's version of the first removed files in the old order of writing, which no crash can now do.
It also wanted a new mark beside old keys. That is just what a restored backup looks like, whose mark must count as lost. So the test now makes each write fail in turn, and runs the step again.

**Cost.** None.
