# ONESUM4: a payer that is its own holder has no bound on a claim's work

**Open. Found by** an independent test of the ledger, as a payer.

**How it shows.** A payer names its own key as the holder of a policy on its own feed. It builds the ledger of [ONESUM1](ONESUM1-a-vague-loss-joins-every-storm.md) with that key's questions. One claim is then priced at 0.93 s of every validator's time, and that goes on growing. An accomplice among the `askers`, or a watch on that feed, is not refused either.

**Cause.** Only the owner's own questions are refused, since a real holder or watch must never be shut out, and no final finding may be left out. The work of a holder's or a watch's claim is charged to the owner's ration for building, which slows neither.

**What would not mend it.** These were reasoned about, and not built.

| idea | why it fails |
|---|---|
| Pass over the losses that are far from a renewal, in one step for each run | This page's test would pass. But the run at the renewal costs the square of its length by itself, and a holder can enter 2,000 losses in four days. That is about 0.6 s at the price of a step |
| Refuse a holder that has itself entered many losses, once the ledger is too dear | A payer fills the ledger to its own bound. One honest vague loss then joins it all, and the honest holder is refused |
| Charge the work to the holder's own ration | The losses are cheap until the last claim joins them, so that claim has no bound. It would also slow an honest holder whose payer has filled the ledger |
| Work forward to the renewal, and backward from the end | That is linear if a run crosses one renewal. A period that is crossed at both ends, and whose limit binds, still needs each pair of choices |
| Keep only the best few choices | The sum would then depend on the order of the claims, and could fall as a loss is added |

**What might mend it.** The sum is a pure function of the terms and the entries. So a dear claim could become final only after a delay in proportion to its price, during which each node works the sum out beside the log. That would cap nobody, and hold up only that policy.

**Test.** `TestAPayerThatIsItsOwnHolderCannotMakeItsLedgerTooDear` is expected to fail.
