# SWEEP1: an upgrade has an unfinished sweep pass over a policy that had moved

**Found** while the upgrade from rules 4 was built.

**How it showed.** A sweep still asks a policy that moves to another subject while the sweep is under way. If the network was upgraded before the policy's turn came, it was not asked.
If the policy that moved was the one that the sweep named, the sweep went on with the policies of the new subject.

**Cause.** An upgrade makes the index of subjects again from each policy's present terms. So it lost the notes of who had left, and took the sweep's subject from the named policy as it now stood.

**Fix.** An unfinished sweep of format 6 is carried with its height, the policies that have left since, and one that has stayed, which gives the subject.

**Tests.** `TestAnUnfinishedSweepNamesThePoliciesThatLeftItsTopic` and `TestACarriedSweepAsksThePoliciesThatLeftItsSubject`. Their rows are written by hand, since no specimen has such a sweep.
