# DUE5: after an offer, a renewal did not get its deductible back

Found by a tester of policies.

**How it showed.** Two feeds timed a main shock a second apart. A foreshock put it in the period before, but the renewal's next loss bore no deductible.

**Cause.** The renewal's spare state names its incident by the anchor, and the old edition gave that another.

**Fix.** The spare state follows the anchor, unless an award of its period stays behind as an incident of its own.

**Test.** `TestARenewalGetsItsDeductibleBackAfterAnOffer`.
