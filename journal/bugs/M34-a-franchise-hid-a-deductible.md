# M34: a franchise hid a raised deductible, and the order of claims changed the total

**How it showed.** A template paid nothing on a loss of up to 1,000, and a greater one in full, after an aggregate deductible of 5,000. An amendment to 2,000 and 6,000 was taken.
Two closures were then paid 10,000 in one order, and 11,000 in the other. Dropping the franchise alone was refused, as raising the deductible.

**Cause.** [M33](M33-coinsurance-taken-for-a-deductible.md) took off the largest loss that is still paid nothing once the deductible is met. That is right for a deductible on each claim, which adds to the aggregate one. A franchise does not add to it.

**Fix.** A first loss and a later one are compared where both are paid something. The deductible is how much larger the first must be, to be paid as much.
If every loss that is paid is paid the same, only bounds on it are known, and an amendment is refused unless those show that it has not risen.

**Test.** `TestAFranchiseHidesNoRaisedDeductible`, in `internal/hall`.

**Cost.** On a template that counts unpaid losses, an amendment of the limits is priced for 244 runs of `settle.pay` for each limit of the period. One that leaves the limit no higher than the franchise may be refused, though it raises nothing.
