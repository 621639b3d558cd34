# V16: an application could make another pay for its crowd of parked questions

**Found by** someone whom the record does not name.

**How it showed.** One application had 40 questions parked on a site that was down. Another had joined each hearing with a second's worth of dear questions.
The first one's next claim, on other pages, took 24.5 s to be accepted, and 2 s without the crowds. The wait cost no patience, and so no answer.

**Cause.** A parked hearing came back whole, in the turn of whichever payer was first, and that one paid for all of its questions ([V9](V9-retries-cost-nothing.md)). While it owed, its line stood still.

**Fix.** A payer's parked questions come back only in its own turn, into its own room, and at its own cost. If another's turn has brought their hearing back already, they join it there.
A hearing stays on the shelf while any line has questions for it, even once it has answered the others. So there is still one hearing and one draw for all of them.
The guests of [H31](H31-a-full-neighbour-stops-a-line.md), and the second room for others' turns, are gone.

**Tests.** `TestAnothersCrowdOnParkedHearingsHoldsUpNoLine` and `TestQuestionsThatComeBackLaterAreAnsweredByTheSameHearing`, in `internal/hall`.

**Cost.** A question no longer gets its answer early by another's turn. A hearing that several payers share can be tried once in the turn of each. The rows of the shelf and the checkpoint changed.
