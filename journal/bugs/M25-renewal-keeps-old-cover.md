# M25: a renewal sold a cover that its state did not pay

**Found by** someone whom the record does not name.

**How it showed.** A template that pays once began its state with `params.cover`, and paid no more than was left. A policy was renewed from 1,000 to 5,000, and a claim with an award of 5,000 was paid 1,000.

**Cause.** After [M21](M21-renewed-market.md) such a policy kept its whole state through a renewal, whatever `initial` would now give.

**What was undone.** That renewal was refused. But the documents promise that a renewal may change params, and starts a fresh state.

**Fix.** Each period has a state of its own, which `initial` starts. Any field that an outcome changes, in any period, is carried into them all. So a market stays closed, also if its claim was in flight when the renewal was booked.

**Test.** `TestARenewalOfAPolicyThatPaysOnceIsHeldToItsOldCover`, which allowed the refusal and now demands the 5,000.

**Cost.** Such a policy keeps a state for each period, as others do.
