# M51: after a limit was raised and lowered again, a late claim can bring too small a refund

**Found by** an independent review of amended limits.

**How it showed.** An independent review held each result of random histories to what the template alone pays in order, while limits fell as well as rose. Two of 8,000 came short:
`go test ./internal/hall -run OnlyWhatWasOnceDue -ledger.n 40 -ledger.from 2330`, and 6950.

A limit of 1,000 is raised to 50,000, with a deductible of 5,000, and then put back. Closures A and B began under the first terms, C under the second and D under the third. In order they are paid 1,000, 0, 4,000 and 0.
Claimed as D, A, C, B they are paid 1,000, 0, 3,000 and 0.

**Cause.** A gets nothing, since D has used up the limit, and the first terms' state says that nothing was paid. B meets the rest of the deductible, so 1,000 is due for C. But the replay ([M35](M35-a-refund-cut-short.md)) starts from that state,
finds that D would have had nothing, and sets D's 1,000 against the refund. It had been set against A already.

**Test.** `TestAPaymentUnderALoweredLimitIsSetOffOnlyOnce`, in `internal/hall`. It is expected to fail.

**What was tried.** Whenever a late claim brought the total to that in order, every state was made to stand as it would have in order. That mended one of the two histories. The other had been paid more than in order on the way,
so no such state fitted it. The change also counted against an earlier limit what only later incidents had been paid, which [Y7](Y7-raised-limit.md) forbids. It was undone.

**Why it is open.** One state for each limit cannot say both what its incidents were paid and what they would have been paid in order. A cure needs a second state for each, which every claim advances, and which a replay that is put off keeps too. That was not built.
