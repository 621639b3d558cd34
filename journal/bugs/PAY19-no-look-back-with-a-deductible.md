# PAY19: on a policy with an aggregate deductible, a claim is not asked again under the old edition

Found by a tester of payments.

**Steps.** Give `earthquake_cover` the deductible of CONTRACTS.md, "Settling". A covered shock is owed 9,000. The payer proposes a move to another feed with `earlier: keep`, "only for the future", and the claimant consents. The claimant then claims, and names no edition.

**Expected.** The network asks it again under edition 1, and 9,000 is paid.

**Got.** The claim is final with `outside_cover`, which is false of the policy. Nothing follows. Only a claimant who knows to send `"@edition": 1` is paid.

**Cause.** The look back skipped every edition whose moves need consent.

**Fix.** It skips only those that do not pay by the incident.

**Test.** `TestAClaimIsAskedAgainUnderAnEditionWithADeductible`.
