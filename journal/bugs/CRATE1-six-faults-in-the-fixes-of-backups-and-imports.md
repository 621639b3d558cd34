# CRATE1 to CRATE6: six faults in the fixes of backups and imports

**Found by** a tester of those fixes. None was in a release, but for CRATE3 and CRATE6, which the fixes had left.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| CRATE1 | A change of shares destroyed `keys.json`, which lay on the disk that was linked as `shares/`. | [CLUE3's fix](CLUE3-an-old-share-survived.md) took any `.json` there that it could not read for a damaged share. We had assumed that the folder was the validator's alone. | A file goes only if it has a share's name, or is read as an old share. | `TestOtherFilesOnTheSharesDiskAreSpared` |
| CRATE2 | A newcomer's first backup could never be replaced by its later ones. | [DAILY1's fix](DAILY1-a-backup-replaced-another.md) compared founders' files, and joining destroys that file. | It compares the signing key, wherever that is. | `TestABackupFromBeforeAJoiningIsReplacedAfterIt` |
| CRATE3 | A backup with no share was saved under a new name, and advised destroying the older ones. | [The keys were checked](HELM1-damaged-keys-replaced-the-only-good-backup.md) only before a backup was replaced. | Every backup checks them. | `TestKeysThatAreDamagedReplaceNoBackup` |
| CRATE4 | An import refused the word `a\|b`, and read `100 200 300` with spaces that do not break as one number. | [WIRE7's fix](WIRE7-a-list-with-commas-became-one-number.md) refused too much, and guessed once. | Texts may have bars. Such spaces are refused between numbers, and so are the commas of other scripts. | `TestAListWithTwoReadingsIsRefused` |
| CRATE5 | A policy above the header was still dropped, if it had a cell of two lines, or a typo and few cells. | [WIRE14's fix](WIRE14-rows-above-the-header-were-dropped.md) read lines, and counted optional columns. | It reads whole records, and also counts the required columns. | `TestAPolicyAboveTheHeaderIsNotTakenForATitle` |
| CRATE6 | A restore beside a surviving `keys.json` left out the webhooks. | It restored only data, shares and [four named files](HELM3-a-restore-left-out-the-lost-file.md). | A backup of the same keys gives every missing file but the secrets. | `TestARestoreBesideTheKeysBringsBackTheOtherFiles` |

**Cost.** A validator that lacks its present share cannot be backed up until it has that again.
