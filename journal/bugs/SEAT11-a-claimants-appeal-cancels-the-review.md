# SEAT11: a claimant's appeal of its own twin cancels the review

A tester of hearings went on from [SEAT4](SEAT4-empty-claims-put-off-a-review.md), and appealed the twin once the feed had rolled. Silence upheld it, and no review followed.

**Cause.** Any appeal that began after a verdict counted as having heard it.

**Fix.** A party's appeal of an answer that a verdict refutes leaves the review due.

**Tests.** The last story of `TestSilenceUpholdsNoReportThatATwinsAppealHasRefuted`, and the oracle of `FuzzKernel`.

**Cost.** One more hearing for such a twin.
