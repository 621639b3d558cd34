# M35: after a change of both share and deductible, an earlier incident that was claimed late brought too little

**Found by** someone whom the record does not name.

**How it showed.** A policy paid half of each loss after an aggregate deductible of 3,000. It was amended to pay all, less 1,000 for each claim. A closure before the change was worth 4,000, and one after it 8,000.
In order they were paid 7,500 in all. The other way round they were paid 7,000.

**Cause.** The books guessed at a template's deductible and its limit by probing `settle.pay`, and worked a refund out from those. Probing cannot tell a limit from a share, a franchise or a deductible for each claim.
[M33](M33-coinsurance-taken-for-a-deductible.md) and [M34](M34-a-franchise-hid-a-deductible.md) had the same cause. A better guess was tried, which mended 24 of 800 random histories and spoiled 10.

**Fix.** Nothing is guessed. The outcomes under each amended limit are kept. A claim under an earlier limit has them settled again by the template itself, as if it had come first. It earns what its own terms give,
or what the period would then have been paid more, whichever is greater. That can be more than its award ([M26](M26-raised-deductible.md)). The probing is deleted, with all that it refused.

**Tests.** `TestASharedLossComesToTheSameInAnyOrder`. `TestAnyTermsComeToTheSameInAnyOrder` changes the share, both deductibles and a limit that is reached, twice, on six templates, and claims in a random order.
In 3,000 such histories the total was always that of the order of the terms.

**Cost.** Each outcome under an amended limit takes a row on the shelf. A late claim is charged for settling them again. A revision and an incident's row have new fields.

**Found later.** One claim could take a second of the hall's time, which is about 3,000 later outcomes of an ordinary template. Beyond that it was paid only what its own terms gave, for good. That was the same
underpayment, and under a template that counts every claim a payer could bring it about. The work is now put off, as [M42](M42-late-claims-in-flight.md) describes, and asking again brings the rest:
`TestALateClaimSaysIfLaterOutcomesWereTooManyToSettleAgain` and `TestAPayerBuriesARefundUnderClaimsThatAreWorthNothing`.

**Bounds.** Where a limit is lowered, an earlier incident keeps its own whenever it is claimed, so the total can be more than in order, as it is meant to.
Say 10,000 is lowered to 5,000, with a closure worth 4,000 on each side. In order they get 4,000 and 1,000. Claimed first, the later must get 4,000, since the earlier may never be claimed. To pay the earlier only 1,000 then would let
the amendment reach backward. `TestALoweredLimitTakesNothingFromAnEarlierIncident` shows both orders. `TestALoweredLimitPaysOnlyWhatWasOnceDue` bounds the excess: in 8,000 random histories, the total never passed
the highest limit, nor the sum of the most that was at some time due in order under each set of terms. Two came short, which was [M51](M51-set-off-twice.md).
Claims under one limit are settled as they become final, so a template that itself pays by their order still does.
