# DEBT7: an offer that paid nothing hid the one that paid

Found by a tester of payments.

**How it showed.** Two losses worth 5,100 were paid 10,000.

**Cause.** Another loss took the offer with the money. The empty one became an event, which the true claim then joined.

**Fix.** That of [DEBT4](DEBT4-an-offer-is-paid-in-every-round.md).

**Test.** `TestAnOfferedLossIsPaidOnceBesideOneThatIsKnownByItsDay`.
