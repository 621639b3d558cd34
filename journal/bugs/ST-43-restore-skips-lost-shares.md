# ST-43: `restore` passed over lost shares if the keys were still there

**Found by** an independent tester of the operators' commands, as a lead that a test then proved.

**How it showed.** A validator lost `data/` and `shares/`, and kept `keys.json`. `restore` reported success and left the backup's shares out, so the node could not seal. The guide's last advice for that is to have the keys replaced.

**Cause.** A directory with keys was taken to have shares that are newer than the backup's.

**Fix.** If it has no share at all, it gets the backup's, also from a backup with no data. If it has any, it still gets none, so destroyed ones do not come back beside a newer.
If the keys have been encrypted or decrypted since the backup, `restore` changes nothing, and says to restore into a new directory.

**Tests.** `TestARestoreBringsBackSharesThatAreLostBesideTheKeys`. In `TestARestoreNeverRollsAnythingBack`, the newer directory now has a share of its own.

**Cost.** That refusal. Old shares that come back are destroyed again once the node has the latest.

**Found by an independent tester of the fix.** A backup from before the first resharing still gave no share, since a founder's first is in `keys.json`, and the copy that was kept had been blanked.
`restore` now puts that share into `shares/`, if the directory has the same validator's keys and no share at all. It refuses if it cannot read the backup's keys then. It needs the passphrase of the keys that are there to see the loss, and without it restores only the data.
Also, a `keys.json` that was a link to a lost disk passed for the keys. That is now refused. The tests are `TestARestoreBringsBackAFoundersFirstShare` and `TestARestoreDoesNotTakeADeadLinkForTheKeys`.
