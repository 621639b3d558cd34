# REC6: a validator that missed a recovery halted the whole recovered network

**Found by** a tester of operators' tools. Three validators recovered from backups, and set `excuse_forks_through` to the highest height that applications had seen. When the fourth started, all halted with "two histories".

**Cause.** Checkpoints are sealed with no application's knowledge, so the old history's newest seal was higher. Nodes compared seals with no regard to the recovery that their log names.

**Fix.** With its newest seal, a node shows the time of its last block and the recoveries that it knows. Neither side compares if one's history ended before a recovery that gave it up. That node then halts alone.
A history that runs on past the recovery still raises the alarm, and so does any pair of proofs. A liar can only get its own seal passed over.

**Test.** `TestAValidatorThatMissedARecoveryHaltsAlone`.

**Cost.** The exchange has another form. The setting is still needed, against old proofs that an application or a liar brings, since a seal does not name its history.
