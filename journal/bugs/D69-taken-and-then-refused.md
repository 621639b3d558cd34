# D69: an appeal or a create that had been taken was refused when it was sent again

**Found by** an independent tester of the operator's tools.


**How it showed.** An appeal that was sent again got 409 from nodes that had dropped the question's votes, and 202 from the others. A create that was sent again during a suspension got 403, though its policies existed.

**Cause.** An ended question's appeals were looked up in its vote record, which is kept only for a time. A create was checked for a suspension before it was seen to be a repeat.

**Fix.** The books keep the height of each appeal beside its digest, for good, and the receipt is found by that. A create that makes nothing new is acknowledged during a suspension.

**Tests.** `TestAnAppealIsAcknowledgedAgainAfterTheVotesAreDropped`, in `internal/api`, and `TestWhatWasCreatedIsAcknowledgedAgainDuringASuspension`, in `internal/accounts`.

**Cost.** Eight more bytes are kept for each appeal.
