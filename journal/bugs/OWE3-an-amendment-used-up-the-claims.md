# OWE3: a payer escaped a loss by an amendment, where only two claims are paid

Found by a tester of payments.

**How it showed.** After a loss of 5,000, the payer made tremors pay 1 and 2, and claimed two. The loss was then paid nothing.

**Cause.** An award reaches `settle.pay` through the state, but only params that `pay` read were guarded.

**Fix.** Where `pay` reads the state, params that may lower an award need the claimant's consent once the period has begun. The documented aggregate deductible is spared, since a claim on it can only help the others.

**Test.** `TestNewAwardsNeedConsentWhereTheStateRationsThem`, `TestAFlatAwardNeedsConsentOnlyToBeLowered`.

**Cost.** A deductible that is written in another way needs consent too. A first version also refused a new pass mark on `inspection_score`.
