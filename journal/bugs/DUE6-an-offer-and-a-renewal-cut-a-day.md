# DUE6: an offer and a renewal cut the day of a loss

Found by a tester of policies.

**How it showed.** On the last day of cover, a payer moved to sites with no report, and renewed with a new payout. A loss that was known only by that day got nothing.

**Cause.** New params ended the old edition at once, since its template might not take them.

**Fix.** It lasts until the day is over, with those of the new params that it declares and does not fix. If it refuses them, it keeps its own. That mended half of [OWE10](OWE10-keep-cuts-a-day.md) too.

**Test.** `TestAnOfferAndARenewalWithNewParamsCutNoDay`, `TestAKeepAndARenewalWithNewParamsCutNoDay`, `TestAnOldEditionHasARenewalsParamsUntilItsDayIsOver`.

**Cost.** A payer that renews with params which the old template refuses pays the old terms for the rest of that day.
