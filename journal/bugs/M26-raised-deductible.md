# M26: after a deductible was amended, the total depended on the order of claims

**How it showed.** A policy left the first 5,000 of its losses unpaid, and that was amended to 9,000. Closures A and B before the change, and C after it, were worth 4,000 each.
In order they were paid 0, 3,000 and 3,000. In two other orders they were paid 4,000 and 7,000 in all.

A lowered deductible had a smaller fault of the same kind. An earlier loss that was claimed late made good what later ones had borne only as far as its own, higher deductible allowed.

**Cause.** After a raise, no way of paying can be right. C and A alone are under both deductibles, and B may never be claimed, so they must get 0. If B is claimed then, it must bring all 6,000.
But its award is 4,000, and `Verify` holds every result to its award. The loss counts twice: it is paid under the old terms, and meets the new deductible too.

**Fix.** An amendment that raises an aggregate deductible is refused. The owner ends the period and renews. A template does not declare its deductible, so it is found by running `settle`: it is how much
larger the first loss must be than a later one, to be paid as much ([M33](M33-coinsurance-taken-for-a-deductible.md), [M34](M34-a-franchise-hid-a-deductible.md)).

A deductible that only falls never counts a loss twice. Each amended state keeps what its own incidents lost to the deductible, and an earlier claim brings that back, as far as the later terms would pay it.

**Tests.** `TestARaisedDeductibleMakesTheOrderOfClaimsMatter` could no longer stage its amendment, and now asserts the refusal, in five forms, and two amendments that must still be taken.
`TestADeductibleComesToTheSameInAnyOrder` claims 60 random histories in two orders. Both fail without the fix.

**Cost.** The refusal. If a template's `settle` counts unpaid losses and also reads the answer, the args or the clock, its deductible cannot be found without a claim, and every amendment of its limits is refused.
On a template that counts unpaid losses, an amendment, and each question after one, is priced for 61 more runs of `settle.pay`. No shipped example is affected.

**Left.** The argument above takes the total in order as right, and holds for a template that counts every loss toward its deductible. One that counts only what was not paid counts nothing twice. Its raises are refused too,
though no such argument has been made for it. A renewal is no full substitute, since it starts the limit and the deductible again.

The totals were compared only under limits that were not reached. Where a limit is lowered, an earlier incident keeps its own whenever it is claimed, so the order can still change the total, as it is meant to.
