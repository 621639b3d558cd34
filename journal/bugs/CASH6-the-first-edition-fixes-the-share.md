# CASH6: the first edition to settle fixed the coinsurance

Found by a tester of payments.

**How it showed.** After an offer changed the share, the edition with the better one said `already_paid`.

**Cause.** An incident was never owed more than the sum that `pay` had first given, under whichever terms.

**Fix.** A `pay` that reads no state is run afresh on the whole award, and the money paid comes off. A `pay` that is not a plain share therefore gives another total than it did piece by piece, but the same in any order.

At first this also reopened incidents that earlier rules had settled, which `TestAnUpgradeKeepsTheBook` caught. Only a greater award reopens those.

A share behind an aggregate deductible had the same fault. There an event keeps the state that it first met, and each edition's `pay` is tried on that. Any other `pay` that reads the state still settles each piece once.

**Test.** `TestTheBetterEditionsShareIsPaid`, `TestTheBetterEditionIsPaidPastAnAggregateDeductible`, and the rule `shares` of `TestHindsightInCrowds`.
