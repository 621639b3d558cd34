# DIAL8: a backup left out every file whose name began with "data"

**Found by** a tester of the operator's tools, by reading. A TLS key named `datacentre.pem` was in no backup, and nothing said so.

**Cause.** The pattern `data*` stood for the data, and for copies that an operator had moved away.

**Fix.** Beside `data` and `data-restoring`, such a name is left out only if it is a folder with a part of a node's data in it, or a link that leads nowhere.

**Test.** `TestABackupLeavesOutDataThatWasMovedAwayAndNoNamesake`.

**What that missed.** Statements got into a backup from an archive such as `data.tar.gz`, from a folder such as `old-data`, or if their own folder had been moved.
A keeper's folder is now known by its files under any name, and such archives are left out (`TestABackupHasNoStatementsWhereverTheyWereMoved`).
