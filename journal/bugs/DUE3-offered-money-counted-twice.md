# DUE3: what an offered edition paid counted against two losses

Found by a tester of policies.

**How it showed.** A payer's own sites invented a closure at hour 71. Its money was taken off both the true closure of hour 0 and that of hour 82.

**Cause.** A new incident copied the money of the offers near it, and the old one kept it too.

**Fix.** The money moves. The tally at the edge of the hours leaves offers out.

**Test.** `TestWhatAnOfferPaidCountsAgainstOneLoss`.
