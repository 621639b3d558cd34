# ST-12: `backup` and `restore` left data out, and reported success

**Found by** an independent review of storage.

**How it showed.** `backup` passed over `shares/`, `data/store` or `data/log` if it was a link. `restore` put nothing into a `data/` that was an empty mounted disk.

**Cause.** The walk followed links only to files, and took a link to nowhere for a file that had just been removed. The restore passed over whatever existed.

**Fix.** A backup follows every link, and fails if one leads nowhere or if there are no keys. A restore unpacks the data inside `data/`, fills directories that exist, and writes `keys.json` last, so one that was cut short
is not taken for whole. It refuses to restore "the data" from a backup that has none, and to put keys beside a vault that does not open them.

**Tests.** `TestABackupLeavesOutNoLinkedDirectory`, `TestABackupFailsWhileALinkedDiskIsAway` and `TestARestorePassesNothingOver`. The review's script now finds the data on a freshly mounted disk.

**Cost.** None.
