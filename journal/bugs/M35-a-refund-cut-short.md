# M35: after a change of both share and deductible, an earlier incident that is claimed late brings too little

**How it showed.** A policy paid half of each loss after an aggregate deductible of 3,000. It was amended to pay all, less 1,000 for each claim. A closure before the change was worth 4,000, and one after it 8,000.
In order they were paid 7,500 in all. The other way round they were paid 7,000. Neither set of terms alone makes the order matter for these two.

**Cause.** A late claim on an earlier incident brings what later ones have borne of the aggregate deductible ([M26](M26-raised-deductible.md)). That and its own payment are held to the most that either set of terms would pay for its award.
This is meant to keep them within the limit. But `settle.pay` does not tell a limit from a share or a deductible for each claim, so those cut the refund too.

**Tried.** The room was worked out for the award and the refunds together. That cured this case. In 800 random histories with two amendments, each claimed in four orders, it brought 24 nearer to the total in order.
It took 10 further from it. In those that were read, a limit had been changed too, and more was paid than in order. So it was not kept.

**Test.** `TestASharedLossComesToTheSameInAnyOrder`, in `internal/hall`, which is expected to fail.

**Left.** All of it. A cure seems to need a template to say which part of `settle.pay` is its limit. No shipped example has an aggregate deductible.
