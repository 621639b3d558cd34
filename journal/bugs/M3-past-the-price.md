# M3: three more ways to cost far more than the price

**Found by** an independent review of contracts and money.

| how it showed | cause | fix |
|---|---|---|
| Three requests for policies with different schedules, priced at 170 ms each, took 1.6, 5.6 and 10.8 s | A watch kept a count for every schedule in its one row | Each schedule has a row of its own, and the watch keeps only the shortest |
| A block that took up saved questions lasted 28 s | Their policy's params were parsed again, and counted by their packed size | A question's size includes what it takes to read them again |
| Arguments full of `5e-324` took 93 times their price | Such a number is worked out digit by digit | JSON is priced by `contract.Weight`, which adds for each long exponent and each inner object. A state that can hold over eight numbers adds to its template's price |

**Tests.** `TestPoliciesWithDifferentSchedulesTakeQuadraticTime`, `TestSavedUpQuestionsOnALongHistoryAreLetGoAtOnce` and `TestTinyNumbersCostHundredsOfTimesTheirPrice`, in `internal/hall`, and `TestAStateThatCanHoldManyNumbersAddsToThePrice`, in `internal/contract`.
Their limits are as they were, and a request that is refused now fails them. They now take the lesser of a block's wall time and the process's CPU time, and a tenth of that under the race detector, so that a busy machine does not fail them.
The detector hardly slows the reading of `5e-324`, so that tenth would hide the third bug, and `scripts/check` also runs them without it.
The second also bounds how many questions one block ends, and under the race detector saves up a tenth as many.

**Cost.** Fewer questions on a policy with a long history fit in memory: about 1,100, at 224 kB of params. A watch's row has a new format.

**Left.** No fuzzer yet searches for cost against price.
