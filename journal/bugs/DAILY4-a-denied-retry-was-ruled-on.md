# DAILY4: `adjust --alike` paid a claim whose retry validators had denied

**Found by** a tester of daily use.

**How it showed.** After an outage and its retries, every old claim was still on the adjuster's list, and `--alike` paid one that had been denied since.

**Cause.** The list judged each claim alone.

**Fix.** The list follows the keys of retries in both directions, in `internal/api/cases.go`. A question counts only if it has the claim's policy, args, links and edition, since anyone can choose a key. That ends [RULED3](RULED3-a-claim-and-its-retry-both-await-a-ruling.md) too.

**Cost.** For each unresolved claim that the list passes, one or two reads for each party. A retry that is still open hides nothing, or a payer could keep one open for ever.

**Tests.** `TestAClaimLeavesTheAdjustersListOnceARetryHasResolvedIt`, `TestAClaimAndItsRetriesAreOnTheAdjustersListOnce` and `TestAPayerCannotTakeAClaimOffTheAdjustersListByAnotherQuestion`.
