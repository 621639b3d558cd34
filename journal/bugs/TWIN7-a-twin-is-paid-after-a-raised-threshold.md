# TWIN7: a twin was paid for nothing, if the threshold had just been raised

Found by a tester of policies and appeals.

**How it showed.** A renewal raised the trigger from magnitude 6 to 7. A shock of 7.1 was then claimed twice, and revised to 6.5. The payer won its appeal of one claim. The other had no review, and was paid 1,000.

**Cause.** A verdict kept only its best award under any terms that might apply. The old terms, which did not apply, paid as much for 6.5 as for 7.1, so the appeal seemed to have taken nothing away.

**Fix.** A verdict keeps its award under each version of the terms, and refutes a twin that is higher under any one.

**Cost.** A twin is also reviewed if it is higher only under terms that turn out not to apply.

**Test.** `TestATwinIsReviewedThoughEarlierTermsWouldPayTheCorrectionAsMuch`.
