# D9: liars could fake a refusal far more often than once in 6,500 calls

**Found by** an independent review of the API and the SDKs.

**How it showed.** With 13 liars of 40, `Decide` returned 422 or 402 for an acknowledged question in five calls of five, and the other SDKs did the like. Two liars of seven did it with 429.
Liars with neighbouring numbers had a sound row of a batch refused in 38 calls of 200.

**Cause.** Eight refusals were enough, on the reckoning that eight liars seldom come in a row. But they need not: refusals add up while honest nodes say "pending" or 503.

**Fix.** The limit of eight is gone. A refusal takes over a third of the client's nodes, and they must give the same code. A 429 never ends a wait, and no refusal counts once a node has shown the receipt.
Each witness lets the client ask more at once, so many witnesses take few round trips. The rows of a batch are weighed in the same way.

**Tests.** `TestLiarsCannotRefuseAQuestionThatWasAcknowledged` and its twins in TypeScript and Python, `TestLiarsSideBySideCannotRefuseABatch`, `TestNoRefusalUndoesAProvedReceipt`,
`TestABatchGathersManyWitnessesAtOnce`, and the cases of [sdk/lies.json](../../sdk/lies.json), which all three SDKs run.
Two old tests pinned the limit: of 40 nodes that all refuse, 8 to 10 were to be asked in Go, and 8 in TypeScript. They now want 14 to 16.

**Cost.** A client that names over 23 nodes sends more requests for a true refusal: 134 for 400 nodes.

**Left.** Two liars can still answer a new request with 429, which means "send it again".
