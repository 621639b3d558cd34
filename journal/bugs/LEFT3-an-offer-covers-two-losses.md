# LEFT3: two losses get one offered payment, if the later is claimed first

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** An offer of 800 is paid for a loss that is dated only by its day. A true loss of 800 after that day is claimed, and then one before it. Both are `already_paid`, so 800 is paid of 1,600.

**Cause.** The offer's money counts against the later loss, and is then lent to the earlier. Nothing goes back to the later one.

**What was tried.** Nothing since [LAST1](LAST1-an-offer-counts-against-two-losses.md). To claim the later loss again pays it.

**Test.** `TestALossThatAnOfferCoveredIsPaidOnceAnEarlierOneHasTakenThatOver` is expected to fail.
