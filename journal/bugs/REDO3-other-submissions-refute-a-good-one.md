# REDO3: a bounty's first good submission was refuted by the appeals of others

**Found by** a tester of the fixes to evidence.

**How it showed.** Appeals of poor submissions used up the good one's reviews. One more poor one fell, the good one ended as `refuted`, and a later rival was paid.

**Cause.** Answers with no beginning are all taken for one report. That only made a review strict, until [EVID3](EVID3-a-twin-with-no-review-left.md) let it end a claim unheard.

**Fix.** Where a policy pays once and dates nothing, that takes a shared id, source or article.

**Test.** `TestAnUndatedClaimIsRefutedOnlyByItsOwnPages`.

**Rejected.** To go by the prompt. A bounty's is the same for two works under one name. And to make such reviews plain, which would pay a claimant who [picks another page](SEAT5-a-review-reads-no-page-that-won.md) that then falls silent.

**Cost.** On such a policy, a twin on other pages that two reviews have borne out is paid unless the payer appeals it too.

**Left.** A third review has since replaced this fix: see [LEFT10](LEFT10-an-undated-twin-outlasts-its-reviews.md) and [LEFT14](LEFT14-a-shared-source-refutes-a-submission.md).
