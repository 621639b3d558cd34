# CASH2: a cancellation by filter was dropped near the end of cover

Found by a tester of payments.

**How it showed.** The command said that the policy had the change already. The book's renewal then revived it.

**Cause.** Notice put the cancellation off to the end of cover, and any cover that ended by then counted as cancelled.

**Fix.** It counts so only if it was cancelled, or is too old for a filter to renew. Any other is cancelled or refused, as by its id. So a filter over policies that have lately lapsed needs `--skip-refused`. A move by filter that changes nothing also leaves an open proposal alone.

**Test.** `TestACancellationByFilterNearTheEndKeepsAPolicyOutOfItsBook`, `TestAMoveByFilterThatIsRunAgainDropsNoProposal`.
