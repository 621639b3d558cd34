# M59: the recipes for markets paid "Yes" after a final "No"

**Found by** an independent tester of other fixes, on a lead from a tester of the core.


**How it showed.** Under `price_at_noon` a candle closed at 99, and the result was a final 0. The exchange revised it to 101, and a second question was paid 100. Whoever had paid the other side paid the pot twice.

**Cause.** Four recipes had `pays: once` and no state, and an award of 0 uses nothing up. Only the examples had been given one.

**Fix.** Each records that it is closed.

**Test.** `TestTheMarketRecipesCloseOnTheirFirstOutcome`, in `internal/contract`, reads them from the guide.

**Cost.** A template that was copied from the old guide must be published anew.
