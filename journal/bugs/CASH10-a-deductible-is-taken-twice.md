# CASH10: after a loss, a payer took the aggregate deductible again

Found by a tester of payments.

**How it showed.** The payer cut the limit, and claimed a later trifle and then an aftershock. The loss was paid 10,000 of 50,000, though the deductible had been borne long before.

**Cause.** An incident took over the deductible whenever any later event existed, whether or not that had borne it, and once for each of its awards.

**Fix.** What later events have borne is worked out from them each time, and an incident takes over no more than is left of that. It reads up to 64 of them; beyond those, the claimant keeps the difference.

**Test.** `TestAnAggregateDeductibleIsBorneOnce`, and the rule `backward` of `TestHindsightInCrowds`.
