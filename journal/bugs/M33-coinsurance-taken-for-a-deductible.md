# M33: a share of coinsurance was taken for a raised deductible

**Found by** someone whom the record does not name.

**How it showed.** A policy had an aggregate deductible of 5,000, and one of 1,000 for each claim. Lowering its share from 100% to 80% was refused as raising the deductible, and so was raising the one for each claim.
Raising the aggregate to 6,000 was taken, if the other fell to 0 in the same amendment.

**Cause.** The first fix of [M26](M26-raised-deductible.md) took the largest loss that is paid nothing for the deductible. That includes the deductible for each claim, and the unit that 80% rounds away.

**Fix.** No deductible is looked for any more, and none of these is refused: see [M35](M35-a-refund-cut-short.md).

**Test.** `TestOnlyTheAggregateDeductibleCountsAsRaised`, in `internal/hall`, which claims four closures in three orders after each amendment.

**Cost.** That of M35.
