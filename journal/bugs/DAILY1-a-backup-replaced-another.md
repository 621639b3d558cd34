# DAILY1: `backup` destroyed the backup of other keys, and said "Saved"

**Found by** a tester of an operator's daily work.

**How it showed.** A second validator's backup to the same folder replaced the first's. So did the daily job on a new machine that had run `init` and not yet `restore`, and the only copy of the keys was then gone.

**Cause.** The command asked only how far the earlier backup's log went. It never asked whose that backup was, and it overwrote a file that it could not read.

**Fix.** A backup replaces only a file that is empty, or that it can read and show to be this validator's own. It never replaces one with data by one without. We did not add a stamp, as was proposed, because the backups of earlier releases have none. Every backup begins with the genesis, the admission and the settings, which name the validator. From before a founding, the key on the founder's card does.

**Cost.** An operator who replaces the keys, or changes the passphrase, must name a new file or folder. A daily job also stops if the first part of its backup is damaged, until someone moves that away.

**Test.** `TestABackupReplacesOnlyItsOwnValidatorsBackup`, `TestABackupLeavesAFileThatHoldsMoreOrCannotBeRead` and `TestABackupKnowsItsKeysAfterTheyAreEncrypted`.
