# ONESUM4: a payer that is its own holder has no bound on a claim's work

**Open. Found by** an independent test of the ledger, as a payer.

**How it shows.** A payer names its own key as the holder of a policy on its own feed. It builds the ledger of [ONESUM1](ONESUM1-a-vague-loss-joins-every-storm.md) with that key's questions. One claim is then priced at 0.93 s of every validator's time, and that goes on growing. An accomplice among the `askers`, or a watch on that feed, is not refused either.

**Cause.** Only the owner's own questions are refused, since a real holder or watch must never be shut out, and no final finding may be left out. The work of a holder's or a watch's claim is charged to the owner's ration for building, which slows neither.

**What might mend it.** A sum whose work does not grow with the losses that are far from a renewal. To charge the work to the holder's own ration would slow the growth, but not bound one claim. Neither has been tried.

**Test.** `TestAPayerThatIsItsOwnHolderCannotMakeItsLedgerTooDear` is expected to fail.
