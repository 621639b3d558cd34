# EVID3: a twin whose two reviews were used up was paid over a won appeal

**Found by** a tester of evidence.

**How it showed.** An aftershock was moved by a second, twice, and appealed each time. That used up the reviews of two claims on the shock. The shock was then lowered, and the payer won against the first. The second was paid.

**Cause.** Reviews are bounded, and an answer that had none left was settled whatever had since been read against it.

**Fix.** If a verdict on its own report awards less, or closes the policy otherwise, it ends undetermined, with the new cause `refuted`. Another beginning alone does not do that, or twins that were reviewed together could all void one another.

**Tests.** `TestATwinWithNoReviewLeftIsNotPaidOverItsCorrection` and `TestManyTwinsThatAreRedatedTwiceAreStillPaid`.

**Rejected.** More reviews can be used up as well. To give the last only to the head of the docket would add a window to the wait for each twin.

**Cost.** A new cause. After a mistaken verdict, such a claim must be made again.

**From the same tester's leads.** Where the award read an arg, a twin with a small one was not reviewed, since the corrected claim still got more. Awards are now compared only if those args are the same, and answers otherwise: `TestATwinIsReviewedThoughItsArgsMakeItsAwardLess`.
