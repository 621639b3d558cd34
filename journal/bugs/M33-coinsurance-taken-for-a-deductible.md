# M33: a share of coinsurance was taken for a raised deductible

**How it showed.** A policy had an aggregate deductible of 5,000, and one of 1,000 for each claim. Lowering its share from 100% to 80% was refused as raising the deductible, and so was raising the one for each claim.
Raising the aggregate to 6,000 was taken, if the other fell to 0 in the same amendment.

**Cause.** [M26](M26-raised-deductible.md) took the largest loss that is paid nothing for the deductible. That includes the deductible for each claim, and the unit that 80% rounds away.

**Fix.** The largest loss that is still paid nothing afterward is taken off. That is worked out for each of the period's limits, and they are compared. That was wrong under a franchise: see [M34](M34-a-franchise-hid-a-deductible.md).

**Test.** `TestOnlyTheAggregateDeductibleCountsAsRaised`, in `internal/hall`, which also claims four closures in three orders.

**Cost.** On a template that counts unpaid losses, an amendment of the limits is priced for more runs of `settle.pay`, as M34 says, where it was 61 in all.
