# PAY9: a payer voids an owed loss for good, by a move that needs no consent

Found by a tester of payments.

**Steps.** A `port_closure` policy, as shipped, names a claimant. A covered closure is worth 5,000. The payer publishes version 2, which awards 0, and whose `settle.state` sets `claims_paid` to 1e15. It moves the policy alone. The claimant claims.

**Expected.** The move needs consent, or the claim is paid under edition 1.

**Got.** The claimant's own claim is awarded 0, and writes that state. The network's question under edition 1 then ends undetermined, with `contract_failed`: "claims_paid: is out of range". So does each later claim with `"@edition": 1`. Only the payer could mend the state.

**Cause.** Editions share the state, and a failed update voided the payment.

**Fix.** Another `settle.state` needs consent. Params or awards could fill the state too, so an ended edition whose update fails pays and leaves the state, unless its `settle.pay` reads that.

**Test.** `TestALaterEditionsStateVoidsNoEarlierLoss`.
