# V9: parked questions were tried again for a month, at no price

**Found by** someone whom the record does not name.

A question is paid for once. If its site stays down for too many seats, its hearing comes back from the shelf and is parked again at least every 30 s, until its patience ends.
With 43,500 such questions on about thirty hearings, each minute cost a node 2 to 7 s, or about their whole price. An application could add to them without limit.

**Cause.** Steering paces hearings, and any number of questions may share one. Only the block's own bound of 2 s held that work, and it could be reached in every block.

**Fix.** A payer pays for the questions that its turn brings back to a hearing, less one plain one, on its ration for counts. While that is used up, its line stands still, which costs no patience.

**Test.** `TestParkedQuestionsComeBackOnlyWithinTheirRation`, in `internal/hall`.

**Cost.** After an outage, questions that share hearings come back at about 4,000 a second for each payer. At first it also paid for others' questions on the same hearing ([V16](V16-anothers-crowd.md)).

**Left.** A payer's questions on one hearing still come back in one block, however many. The room for open questions bounds that.
