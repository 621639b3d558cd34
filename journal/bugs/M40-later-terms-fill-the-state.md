# M40: later terms filled the state, and an earlier incident's claim failed

**Found by** someone whom the record does not name.

**How it showed.** A template added up all losses. The payer amended the payout to the largest number that a state can hold, under a limit of 1, and claimed a later closure. Every claim on an earlier one,
each due 4,000, was then undetermined: the contract had failed.

**Cause.** An outcome is also added to the states of later limits, and a failure there failed the outcome.

**Fix.** Only its own state can fail an outcome. A later one that cannot take it becomes what it would have been in order ([M35](M35-a-refund-cut-short.md)), or else stays as it is.

**Test.** `TestLaterTermsOverflowTheStateOfAnEarlierClaim`, in `internal/hall`.

**Cost.** None.
