# CASH8: an offer charged last year's loss to this year's limit

Found by a tester of payments.

**How it showed.** A trifle on the payer's own feed joined two true losses across a renewal. Once they were parted again, this year's was paid nothing.

**Cause.** An offer that left an event took its money along, but not the charge to a limit.

**Fix.** One function moves an offer between events, with both.

**Test.** `TestAnOffersChargeGoesWithItsMoney`, and the rule `invented` of `TestHindsightInCrowds`.
