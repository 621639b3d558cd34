# CASH1: claiming an old aftershock again refilled the renewal's limit

Found by a tester of payments.

**How it showed.** An aftershock lay within the hours of last year's incident and of this year's. A second claim on it paid nothing, but this year then paid 150,000 under a limit of 100,000.

**Cause.** The claim took its terms from the older event and joined the greater. That event's money was then charged to the older terms.

**Fix.** A claim that adds nothing to either event stays in the one that settled it. A charge moves only if the event's own first beginning gave the terms.

**Test.** `TestARepeatedAftershockRefillsNoLimit`, `TestALossThatBorrowsTermsMovesNoOtherIncidentsCharge`, and the rule `repeat` of `TestHindsightInCrowds`, which 40 of 600 lives broke. `TestHindsight` had missed it because its storms never overlap.
