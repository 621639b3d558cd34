# DEBT5: a loss dated by its day carried off another's offer

Found by a tester of payments.

**How it showed.** Two losses worth 5,100 were paid 10,000.

**Cause.** The small loss took over the offered event with all its money, and anchored it out of the other's reach.

**Fix.** That of [DEBT4](DEBT4-an-offer-is-paid-in-every-round.md).

**Test.** `TestAnOfferedLossIsPaidOnceBesideOneThatIsKnownByItsDay`.
