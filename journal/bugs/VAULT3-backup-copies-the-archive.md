# VAULT3: a backup copies an archive that is linked inside the validator's directory, and fails when that is away

**Open. Found by** a tester of backups and the archive.

**It takes** plain use; the failure takes an archive that is away

**Steps.** The archive's `dir` is `DIR/archive`, a link to another disk. The systemd unit may write only under DIR at first, so that place is natural. Archive a claim, back up to a folder, and restore into a spare directory. Then take the other disk away, and back up again.

**Expected.** The backup has no packs, and works while the archive is away.

**Got.** Every pack is in the backup. Packs are no parts, so each daily run copies all the years again. The restore makes `archive` a plain directory on the node's own disk. With the archive away, `backup` exits 1 and saves nothing.

**Cause.** `ArchiveThrough` (node/home/backup.go) leaves out `cold_records` by `isCold`, the fix of LEAD24. It has no such test for `Settings.Archive.Dir`. By the code, `isCold` also fails on `DIR/disk/cold` while the link `disk` leads nowhere.

**A cure that has not been tried.** Leave out the archive's directory as well, and any link that leads to it. Or refuse such a setting at the start. It costs nothing.

**Runs.** 3 of 3. With the same archive named outside DIR, the backup has no packs, and works while it is away.

**Test.** `scripts/check-bugs VAULT3` is expected to show it.
