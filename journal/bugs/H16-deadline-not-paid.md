# H16: a deadline's award was accepted, and not paid

**Found by** an independent review of the kernel.

**How it showed.** If `too_early_if` was true of the deadline's own answer, silence was awarded 100 and paid 0, with no note.

**Cause.** The count ruled on the silence. Settling ruled on the answer that it had resolved to, and found that too early.

**Fix.** Once the deadline has passed, its answer is not too early, whoever gives it. So an answer and what it resolves to have the same ruling.

**Test.** `TestADeadlinesAwardIsAcceptedAndNotPaid`.

**Cost.** None.
