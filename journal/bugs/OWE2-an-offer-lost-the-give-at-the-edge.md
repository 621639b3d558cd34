# OWE2: after an offer, a small correction paid a shock twice

Found by a tester of payments.

**How it showed.** The new edition paid a shock just inside an incident's hours. Its time was corrected to just outside, and it was paid again in full.

**Cause.** An offered beginning may be invented, so it did not widen the incident. Nothing else recorded it.

**Fix.** Offered beginnings are kept apart. They give room at the edge to other offered claims. Under the old edition they only bring their money, or a payer could invent one to join two true losses.

**Test.** `TestAnOfferKeepsTheGiveAtTheEdgeOfTheHours`.
