# LEAD24: a linked cold directory went into every backup

**Found by** a tester of leads.

**How it showed.** A backup of the keys alone had all the old votes.

**Cause.** A backup followed every link in the validator's directory.

**Fix.** It leaves out whatever leads to `cold_records`.

**Test.** `TestABackupHasNeitherOldVotesNorDamagedData`.
