# ONESUM4: a payer that is its own holder has no bound on a claim's work

**Fixed,** but for the time that it takes to read a run of losses, which is [ONESUM6](ONESUM6-a-long-run-is-read-in-one-block.md). **Found by** an independent test of the ledger, as a payer.

**How it showed.** A payer named its own key as the holder of a policy on its own feed. It built the ledger of [ONESUM1](ONESUM1-a-vague-loss-joins-every-storm.md) with that key's questions. One claim was then priced at 0.93 s of every validator's time, and the next at 2.7 s. An accomplice among the `askers`, or a watch on that feed, was not refused either.

**Cause.** Only the owner's own questions are refused, since a real holder or watch must never be shut out, and no final finding may be left out. The work of a holder's or a watch's claim was charged to the owner's ration for building, which slows neither. All of it was done in one block.

**Fix.** A dear claim waits on its docket, while its sum is worked out in turns of 20 ms. A watch adds a ledger up only within a bound, and `cover_left` goes by the account. [Sums in turns](../sums-in-turns.md) has the design, and the ideas that would not have mended it.

**Test.** `TestAPayerThatIsItsOwnHolderCannotMakeItsLedgerTooDear`. It asked that a claim take under 500 ms. It now gives the claim its turns, asks that none takes over 25 ms, and checks what two later claims are paid.
