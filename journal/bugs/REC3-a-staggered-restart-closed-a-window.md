# REC3: nodes that restarted one after another closed an appeal window

**Found by** a tester who checked a record against the promises, and as STORE3 by a tester of backups.

**How it showed.** After heavy load, four nodes were restarted 1.5 s apart. No node took an appeal until the claim was final.

**Cause.** The cure of LOG3 held back only a halted log. Here each node voted again at once, so the log never halted while all were replaying.

**Fix.** A node offers the nonce that lets it vote only once its replica has replayed its own log.

**Test.** `TestANodeVotesInARunningLogOnlyOnceItsReaderHasReplayed`.

**Cost.** A restarted node is out of the vote for as long as its replay takes.
