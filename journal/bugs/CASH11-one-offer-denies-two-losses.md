# CASH11: one offered payment made two true losses `already_paid`

Found by a tester of payments.

**How it showed.** The payer's own sites gave two bare days between two true closures. Each closure was then held to the same 5,000.

**Cause.** A claim beside several offered events counted the money of all, but took over only one of them.

**Fix.** A claim under a trusted edition counts an offer's money only by drawing it into its own event. Drawing whole offers caused [DEBT4](DEBT4-an-offer-is-paid-in-every-round.md), so it now draws what it needs.

**Test.** `TestOneOfferedPaymentDeniesOneLossAtMost`, and the rule `invented` of `TestHindsightInCrowds`.

That rule then found two more. An offer that one true loss had been held to could still leave for the next, so a trusted claim now pins as much as it is worth
(`TestAnOfferThatOneLossHasHadIsNotHeldAgainstTheNext`). And an offered event could take a true loss out of its incident, so a trusted claim is now placed without regard to offered events (`TestAnOfferTakesNoLossOutOfItsIncident`).
