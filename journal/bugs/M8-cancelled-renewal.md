# M8: a cancelled renewal still governed

**Found by** an independent review of contracts and money.

**How it showed.** A renewal was booked with a payout of 90,000, and the policy was cancelled and reinstated. A closure was paid 90,000 where 5,000 was owed. With a later
start booked, it was `outside_cover`.

**Cause.** A new version took its params and its waiting period from the one before it in the history, though that may never have come into force.

**Fix.** It takes them, and its state, from the version that it follows in time. So the period before a cancelled renewal can also be amended again.

**Tests.** `TestACancelledRenewalStillGoverns`, `TestAnAmendmentTakesNothingFromACancelledRenewal`, and `TestLedgerModel`.

That at first let an amendment give cover in a gap, which the model found in 11 of 20,000 histories. It is refused now: `TestAnAmendmentGivesNoCoverInAGapBeforeACancelledRenewal`.

**Cost.** A cancellation that ends booked terms stores the params that it goes back to.
