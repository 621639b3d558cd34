# U1: a ruling took the payer's edition

**Found by** an independent tester of retries and rulings together with moves.

**How it showed.** A strike began, the payer moved the policy, and the claim ended undetermined. The adjuster's true ruling paid 0 after `keep`, and 1 under a meaner template, where 1,000 was owed.
A ruling on a retry took the newest edition too, so the payer won its appeal on its own site.

**Cause.** A ruling kept its question's edition, and both a new claim and a retry get the newest. Those are asked again under the earlier ones. A ruling was not.

**Fix.** Where there is a claimant, a ruling takes the oldest of the editions that award it most (`Books.bestEdition`). Asking it again under each would have paid rulings that an appeal had overturned.
The search stops at the work that one request may take, and passes over an edition that refuses the args or the answer's fields. There, the adjuster must rule on a question that was asked under the old edition.

**Tests.** `TestARulingPaysALossFromBeforeAMoveInFull` and `TestARetryDoesNotCarryARulingToThePayersOwnSite`.
