# APP4: `events` gave a stranger's payout as yours

**Found by** a tester of the clients.

**How it showed.** A liar sent a true result of somebody's public policy on another application's stream.

**Cause.** Its proof held, and the other nodes showed it by its id. Nothing compared it with what had been asked for.

**Fix.** Each SDK holds a result against the filter. Lists had the same hole, where a row is read again, and use the same test.

**Beside it,** a stream kept its witnesses' pages for ever, so a reader that paused through a recovery took undone results from a liar. Pages now count for ten seconds.

**Tests.** `TestNoLiarPutsAStrangersPayoutInEventsOrAList` and `TestAReaderThatPausesThroughARecoveryTakesNoLostResult`, with their likes in Python and TypeScript.

**Cost.** A stream asks its witnesses for a page at most once more in ten seconds.
