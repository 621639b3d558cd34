# DEBT6: a later part of a paid loss used up the next loss's offer

Found by a tester of payments.

**How it showed.** Two losses worth 10,000 were paid 15,000.

**Cause.** The later part was put in an offered event that it only might belong to. The fix of CASH11 then pinned that money to it.

**Fix.** That of [DEBT4](DEBT4-an-offer-is-paid-in-every-round.md).

**Test.** `TestAnOfferedLossIsPaidOnceBesideOneThatIsKnownByItsDay`.
