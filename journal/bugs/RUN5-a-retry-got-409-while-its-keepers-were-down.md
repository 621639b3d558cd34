# RUN5: a retry under another token got 409 while its keepers were down

**Found by** a tester who checked a record of clients' requests, as a lead. It was shown only by a unit test.

**Cause.** Any validators' answers counted as the keepers'. None of them had the text, so its words were taken for others.

**Fix.** The node says 503 unless a validator that has the text has answered, or every keeper has.

**Test.** `TestWordsAreNotCalledDifferentWhileTheirKeeperIsDown`.

**A false lead** of the same tester was that a revocation waits behind a burst in the outbox. It has no body, so it takes none of the window.
