# M26: after a deductible was amended, the total depended on the order of claims

**Found by** someone whom the record does not name.

**How it showed.** A policy left the first 5,000 of its losses unpaid, and that was amended to 9,000. Closures A and B before the change, and C after it, were worth 4,000 each.
In order they were paid 0, 3,000 and 3,000. In two other orders they were paid 4,000 and 7,000 in all.

**Cause.** C and A alone are under both deductibles, and B may never be claimed, so they must get 0. If B is claimed then, all 6,000 falls due at once. But its award is 4,000, and no result paid more than its award.

**What was undone.** An amendment that raised an aggregate deductible was refused, and so was any change of limits if `settle` counted unpaid losses and read the answer, the args or the clock.
That broke a promise: any param that the subject does not read can be amended. A renewal was no substitute, since it starts the limit again.

**Fix.** Every such amendment is taken. The later outcomes are settled again ([M35](M35-a-refund-cut-short.md)), which shows that 6,000 is due. B's result pays it all, with the note `paid_arrears`. At first it paid 4,000,
and left the rest to a later result, which might never come ([M44](M44-arrears-with-no-result.md)).

**Tests.** `TestARaisedDeductibleMakesTheOrderOfClaimsMatter` asserted the refusal, and now asserts each payment. `TestAWatchClaimsArrears`. `TestADeductibleComesToTheSameInAnyOrder` raises and lowers it in 60 random histories,
and holds every result to the exact sum.

**Cost.** A result can pay more than its award ([M49](M49-more-than-the-award.md)).
