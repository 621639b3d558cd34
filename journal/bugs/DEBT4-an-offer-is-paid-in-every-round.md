# DEBT4: one offered loss was paid again in every round

Found by a tester of payments.

**How it showed.** A holder alternated a claim on a small loss, by its day, with one on an offered loss. Each round paid 5,000 more.

**Cause.** The fix of CASH11 moved whole offers into a claim's event, though it needed none of their money. They then lay too far from its anchor to be found.

**Fix.** A trusted claim no longer takes over an offered event. It is placed without those, and then draws on their offers: whole if one is surely part of its incident, and otherwise as far as it needs. The rest stays where it is. A first version let the offered edition pay again for what had been drawn, so an offered event still holds that against offered claims.

**Test.** `TestAnOfferedLossIsPaidOnceBesideOneThatIsKnownByItsDay`, and `TestTrueOffersAndDaysNeverPayTooMuch`.
