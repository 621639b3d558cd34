# N13: after a recovery that gave up a change, nothing was sealed

**Found by** the developers, while mending [N2](N2-replay-after-recovery.md).

**How it showed.** New shares were given out, and then every validator's data went back to before that. After `recover --accept-loss` the log ran in the old epoch, whose shares had been destroyed, and no question was acknowledged. We found it while mending [N2](N2-replay-after-recovery.md).

**Cause.** A node's epochs and shares outlast its data, and nothing brought the log back to them.

**Fix.** A node that has caught up, and has seen a later epoch begin than the log's, hands that change in again.

**Test.** `TestSealsGoOnAfterARecoveryThatGivesUpAChange`.

**Cost.** None.
