# ST-41: after a recovery that gave up results, a webhook passed over new ones in silence

**Found by** an independent tester of the operator's tools.

**How it showed.** All four validators lost `data/`, restored their backups, and recovered with `--accept-loss`, which gave up ten results. Ten of the next fifteen were never posted, and the webhook showed no trouble.

**Cause.** The webhook's cursor outlasted the data, and the new results took the numbers that it had passed.

**Fix.** That of [X9](X9-served-block-given-up.md#a-seq-that-meant-another-result): no `seq` is used again, so a cursor never passes a new result. A webhook that stood at a lost result stops there, and its trouble names the result to replay it from.
It does not go back by itself, since its receiver may have paid on a question that will end again. With the tester's steps, it then gets all fifteen once it is replayed.

**Test.** `TestTheSeqOfAResultThatWasGivenUpIsToldAndNotUsedAgain`, in `internal/node`.

**Cost.** Such a webhook posts nothing until its application replays it. The guide's steps for a recovery say so.
