# STORE2: a store that outlasted its log served results that a recovery had given up

**Found by** a tester of backups.

**How it showed.** A node missed a recovery, and then rebuilt its damaged log. It never caught up, said nothing, and served a payout that was given up.

**Cause.** Only the log compared its own blocks with the recoveries that it heard of.

**Fix.** The node holds its store against them too, and halts with the step to take.

**Test.** `TestAStoreThatOutlastsItsLogAndARecoveryServesNothing`.
