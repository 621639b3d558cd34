# M51: after a limit was raised and lowered again, a late claim could bring too small a refund

**Found by** an independent review of amended limits.

**How it showed.** An independent review held each result of random histories to what the template alone pays in order, while limits fell as well as rose. Two of 8,000 came short:
`go test ./internal/hall -run OnlyWhatWasOnceDue -ledger.n 40 -ledger.from 2330`, and 6950.

A limit of 1,000 is raised to 50,000, with a deductible of 5,000, and then put back. Closures A and B began under the first terms, C under the second and D under the third. In order they are paid 1,000, 0, 4,000 and 0.
Claimed as D, A, C, B they were paid 1,000, 0, 3,000 and 0.

**Cause.** A gets nothing, since D has used up the limit, and the first terms' state says that nothing was paid. B meets the rest of the deductible, so 1,000 is due for C. But the replay ([M35](M35-a-refund-cut-short.md)) starts from that state,
finds that D would have had nothing, and sets D's 1,000 against the refund. It had been set against A already.

**Fix.** Each limit has two states: what its incidents were paid, and what they would have been paid in order. It also keeps the difference between the two sums. An outcome's own terms read the first state, so
[Y7](Y7-raised-limit.md) holds as before. A replay starts from the second, whether or not it is put off. The outcome earns what its own terms give, or what brings its period's total up to that in order, whichever is more.

**Tests.** `TestAPaymentUnderALoweredLimitIsSetOffOnlyOnce` and `TestAPaymentUnderALoweredLimitIsSetOffOnlyOnceByAReplayThatWasPutOff`, in `internal/hall`, fail without it. Both of the histories above now pass.

The old and the new books were also given the same 30,000 random histories, on seven templates, with two to five sets of terms and up to 15 claims.

| histories | ever short, old | ever short, new | paid differently |
|---|---|---|---|
| 10,000 in which limits rise and fall | 18 | 0 | 28 |
| the same, with half of the replays put off | 9 | 0 | 13 |
| 10,000 in which limits only rise, with half put off | 0 | 0 | 0 |

No total passed the highest limit, nor the sum of the most that was at some time due in order under each set of terms. Seven totals are lower than before, and none of them is below that in order.

**Cost.** A revision has two more fields. The second state is stored only while it differs, and a claim under that limit then runs `settle` up to twice more.

**What failed first.** Whenever a late claim brought the total to that in order, every state was made to stand as it would have in order. That mended one of the two histories. The other had been paid more than in order on the way,
so no such state fitted it. The change also counted against an earlier limit what only later incidents had been paid, which Y7 forbids. It was undone.
