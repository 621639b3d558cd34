# M25: a renewal sold a cover that its state did not pay

**How it showed.** A template that pays once began its state with `params.cover`, and paid no more than was left. A policy was renewed from 1,000 to 5,000, and a claim with an award of 5,000 was paid 1,000.

**Cause.** Since [M21](M21-renewed-market.md) such a policy keeps its state through a renewal, whatever `initial` would now give.

**Fix.** That renewal is refused. A fresh state would reopen a market whose claim was still in flight.

**Test.** `TestARenewalOfAPolicyThatPaysOnceIsHeldToItsOldCover`.

**Cost.** To change what `initial` reads under `pays: once` takes a new policy.
