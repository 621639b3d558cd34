# DUE5: after an offer, a renewal did not get its deductible back

Found by a tester of policies.

**How it showed.** Two feeds timed a main shock a second apart. A foreshock put it in the period before, but the renewal's next loss bore no deductible.

**Cause.** The renewal's spare state names its incident by the anchor, and the old edition gave that another.

**Fix.** The spare state follows the anchor. If an offered award of its period splits off as an incident of its own, the spare state counts that.
The first fix left the spare state behind in that case, untested, and the renewal then paid too much.

**Test.** `TestARenewalGetsItsDeductibleBackAfterAnOffer`, `TestARenewalsDeductibleCountsOnlyTheOfferThatStaysInIt`.
