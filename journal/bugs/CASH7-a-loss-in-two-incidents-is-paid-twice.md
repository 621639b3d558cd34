# CASH7: a shock within the hours of two incidents was paid twice

Found by a tester of payments.

**How it showed.** With coinsurance and a lowered limit, a second claim on a paid shock got 20,000 more.

**Cause.** The claim joined the event with the greater award, which counted what `pay` had kept back. That event had been paid nothing.

**Fix.** The payment is worked out in each event, and the claim joins the one where it is least. That costs a run of `pay` for each, only where events overlap.

**Test.** `TestALossWithinTwoIncidentsIsPaidOnce`, and the rule `repeat` of `TestHindsightInCrowds`.
