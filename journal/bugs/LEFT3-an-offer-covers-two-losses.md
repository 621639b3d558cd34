# LEFT3: two losses get one offered payment, if the later is claimed first

**Found by** a review of what earlier fixes had left.

**How it shows.** An offer of 800 is paid for a loss that is dated only by its day. A true loss of 800 after that day is claimed, and then one before it. Both are `already_paid`, so 800 is paid of 1,600.

**Cause.** The offer's money counts against the later loss, and is then lent to the earlier. Nothing goes back to the later one.

**Fix.** [The ledger](../one-sum.md) books no money to an offer, so none has to be lent. The two true losses are apart, and together pay more than the offer.

**Test.** `TestALossThatAnOfferCoveredIsPaidOnceAnEarlierOneHasTakenThatOver`.
