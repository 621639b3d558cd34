# HELM3: `restore` said "Restored", and left out the file that was lost

**Found by** a tester of the operator's tools.

**How it showed.** The guide says to restore a lost `vault.age` or `settings.json`. The command first had the operator move the data away. It then restored old data, and not that file.

**Cause.** A directory that had `keys.json` got only data and shares.

**Fix.** The command first puts back a lost settings file, genesis, admission or vault, if the backup is of the same keys. If the directory still has its data, it stops there.

**Cost.** The backup's file is read twice if both such a file and the data are lost.

**Test.** `TestARestoreBringsBackOneLostFileBesideTheData`.
