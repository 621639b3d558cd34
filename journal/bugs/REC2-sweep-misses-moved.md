# REC2: a sweep dropped the policies that were moved while it ran

Found by a tester who checked a record of requests against the promises.

**How it showed.** Of 10,000 policies, the last 100 were moved after the sweep was taken. It said `asked: 9900, skipped: 0, done: true`.

**Cause.** A sweep pages through the index of its topic, and a move deleted the policy's row ahead of it.

**Fix.** While its owner has a sweep under way, a move marks the row with its height. A sweep that was taken by then asks the policy under its old edition, unless that was replaced.

**Test.** `TestASweepAsksAPolicyThatMovesWhileItRuns`.

**Cost.** The marked row stays, and later sweeps of that topic pass over it.
