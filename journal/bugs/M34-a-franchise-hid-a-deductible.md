# M34: a franchise hid a raised deductible, and the order of claims changed the total

**Found by** someone whom the record does not name.

**How it showed.** A template paid nothing on a loss of up to 1,000, and a greater one in full, after an aggregate deductible of 5,000. An amendment to 2,000 and 6,000 was taken.
Two closures were then paid 10,000 in one order, and 11,000 in the other. Dropping the franchise alone was refused, as raising the deductible.

**Cause.** The first fix of [M33](M33-coinsurance-taken-for-a-deductible.md) took off the largest loss that is still paid nothing once the deductible is met. That is right for a deductible on each claim, which adds to the aggregate one. A franchise does not add to it.

**Fix.** No deductible is looked for any more, and all of these come to the same in either order: see [M35](M35-a-refund-cut-short.md).

**Test.** `TestAFranchiseHidesNoRaisedDeductible`, in `internal/hall`.

**Cost.** That of M35.
