# M45: claims under many limits took work that nobody had paid for

**Found by** someone whom the record does not name.

**How it showed.** A policy had 16 limits and a costly `settle.pay`. Settling 50 questions was priced at 2 s, and their application had been charged 24 ms or less.

**Cause.** A claim runs `settle.pay` for each pair of its period's limits ([Y7](Y7-raised-limit.md)). A question was priced only for those of the newest period, and of them only for those that had had a claim. So it was enough to renew the policy,
to ask before the limits had been used, or to ask before they were made.

**Fix.** A question is priced for the period that has the most limits, used or not. A revision that raises that price pays the difference for every question that has been asked on the policy, from the ration for changes.

**Test.** `TestAttackSettlingUnderManyLimitsForThePriceOfOne`, in `internal/accounts`, has all three ways.

**Cost.** Questions on a policy whose limit has been amended are priced a little higher. A policy does not count its open questions, so an amendment also pays for those that have ended. After very many, its owner's next change must wait.
