# Y3: one liar's explanation was kept once for every question that shared it

**Found by** an independent review of payments, waiting and restarts.

With five liars of sixteen, a checkpoint of 8,000 open questions took 156 MB, and they were charged as 2 MB.

**Cause.** An explanation may have 40 kB. It was paid for once, and copied into the record of each question on its hearing.

**Fix.** A hearing that several questions share, or may come to, keeps 4 kB of an explanation: the last passages go first, and then the last sources. Charging the application would have let a liar fill its room.

**Test.** `TestOneExplanationIsKeptOnceForEveryQuestionThatSharesIt`, in `internal/hall`.

**Cost.** In such a hearing, an honest explanation with over about eight sources loses its last passages. Votes are untouched. A liar can still add 4 kB to each record, for each call in which it is asked to explain.
