# V9: parked questions were tried again for a month, at no price

A question is paid for once. If its site stays down for too many seats, its hearing comes back from the shelf and is parked again at least every 30 s, until its patience ends.
With 43,500 such questions on about thirty hearings, each minute cost a node 2 to 7 s, or about their whole price. An application could add to them without limit.

**Cause.** Steering paces hearings, and any number of questions may share one. Only the block's own bound of 2 s held that work, and it could be reached in every block.

**Fix.** The payer in whose turn a hearing comes back pays for its questions, less one plain one, on its ration for counts. While that is used up, its line stands still, which costs no patience.

**Test.** `TestParkedQuestionsComeBackOnlyWithinTheirRation`, in `internal/hall`.

**Cost.** After an outage, questions that share hearings come back at about 4,000 a second for each payer. A payer that shares a parked hearing with another's crowd pays for the crowd when its own turn brings it back.
For 20,000 plain questions that stops its line for about a second, and dear ones stop it for far longer, which is an open bug ([V16](V16-anothers-crowd.md)).

**Left.** One hearing still comes back in one block, whatever its size. The room for open questions bounds that.
