# H61: after a change of terms, a lost appeal voided a payout whose award reads a text

**Found by** an independent tester of the core, on real nodes, when one export of 12,143 failed to verify.

**How it showed.** A policy was amended or renewed shortly before an incident began, and the payer appealed a true payout. The appeal was lost, yet the claim ended "the contract failed" if the award looked the text up or cut it.
If the award only searched the text, the claim was paid, and `verify` rejected its record.

**Cause.** A round that upholds an answer weighs no text, and so keeps none. Near a change of terms, the kernel ruled again on what every round had found, and so on an answer without its text.

**Fix.** Only a round that gives a new answer is ruled on again. One that upholds keeps the ruling of its count, and the standing answer is ruled on when it becomes final, as before.

**Test.** `TestALostAppealVoidsNoAwardThatReadsAText`.

**Cost.** For a later part of an incident, a lost appeal's round shows the award under the policy's present terms, where the result has that of the incident's.
