# H17: a question outlived its patience while the models were down

**Found by** an independent review of the kernel.

One that had been parked for its sources was still pending after three hours without models, with a patience of one.

**Cause.** The line of timed retries was not looked at while too few validators could work.

**Fix.** Each line is also kept in order of deadline. While the network cannot work, it is served in that order, as far as the deadlines have come.

**Test.** `TestAQuestionOutlivesItsPatienceWhileTheModelsAreDown`, in `internal/hall`.

**Cost.** One more row on the shelf for each parked hearing.
