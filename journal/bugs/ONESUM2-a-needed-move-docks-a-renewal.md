# ONESUM2: the move that an upgrade needs took money from a renewal

**Fixed. Found by** an independent test of the ledger, as a payer.

**How it showed.** Earlier rules had let a deductible go from 0 to 800 within a period, after a loss of 1,000 was paid. The policy needed a move, which gave the period 800 throughout. A loss of 1,000 in a renewal with no deductible was then paid 200.

**Cause.** Such a move may change what the past owes. The ledger remembered the upgrade only if there was a surplus on that day, so one that the move made was never forgiven.

**Fix.** That condition is deleted. Every ledger that was carried remembers the upgrade until its first later loss.

**Test.** `TestTheMoveThatAnUpgradeNeedsTakesNothingFromARenewal`.
