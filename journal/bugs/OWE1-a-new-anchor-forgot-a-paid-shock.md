# OWE1: after an offer, a holder had one shock paid twice

Found by a tester of payments.

**How it showed.** Two shocks were paid 5,000 under the new edition. The holder claimed a third under the old one, and then the first again, which got 5,000 more.

**Cause.** A claim under the old edition gives an offered incident a new anchor. The beginnings that it had settled were forgotten, and their money stayed behind.

**Fix.** An incident keeps each offered beginning with its money. One that the new anchor leaves out becomes an incident of its own, and takes that along, before the claim is paid.

**Test.** `TestAnOfferThatANewAnchorLeavesOutTakesItsMoneyAlong`.

**Rejected.** To count the money in both incidents would let a payer's own site pay once and be credited twice.
