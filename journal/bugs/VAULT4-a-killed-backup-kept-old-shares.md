# VAULT4: a killed backup left old shares in the backup's folder for good

**Found by** a tester of backups.

**How it showed.** After `kill -9` during one backup, its unfinished file stayed in the folder through a change of shares and later backups. It held the signing key and the old share.

**Cause.** Each run drew a new name for its unfinished file, and only that run removed it.

**Fix.** The unfinished file has a fixed ending and is locked while it is written. Each run removes every such file in its directory that nobody holds, and those that earlier releases left under the same name. `audit` writes its file in the same way.

**Cost.** One listing of the directory for each backup. A draft still stays if no later backup goes to that directory.

**Test.** `TestABackupRemovesWhatAKilledOneLeft` and `TestADraftThatIsBeingWrittenIsLeftAlone`.
