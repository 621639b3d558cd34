# H25: a claimant shopped for a draw on another policy

**Found by** someone whom the record does not name.

**How it showed.** With a `risk` of 1e-2, a claimant asked 1,480 questions on a decoy policy, until liars held the first seats of a draw. It then asked once on the real policy. That question joined the hearing, and a false award was paid.

**Cause.** [H11](H11-risk-spent-again.md) shared the risk among a contract's own questions. One that joins a hearing knows its seats, and its asker can have had any number of draws on other contracts, which took no share. So can a watch's checks.

**Fix.** A question that joins an earlier hearing gets the share of that hearing's number in the whole network. Those shares and the contract's own still add up to less than the risk.

**Tests.** `TestAClaimantShopsForADrawOnAnotherPolicy`, `TestACountOfAKnownDrawHasThatDrawsShareOfTheRisk`, `TestAllOfAContractsDrawsShareItsRisk`, the kernel's oracle and a planted fault.

**Cost.** Among 400, the first sure rung of such a question has 32 seats on the network's thousandth hearing, 39 on its millionth and 45 on its billionth. So the first question to join a hearing usually makes it grow. Four scenarios were [measured again at 400](../counting-afresh.md), with all the fixes together.
