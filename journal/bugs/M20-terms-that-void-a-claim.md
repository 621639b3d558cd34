# M20: an owner voided the later part of an incident with terms that did not judge it

**Found by** someone whom the record does not name.

**How it showed.** A first closure was paid, and the owner amended the policy. With a threshold between honest readings of 200 and 201 hours, a claim on the later part was undetermined,
though 3,000 was due on either reading. So it was if the owner put the threshold back at once, or chose one that made the award divide by zero. With a threshold above a report of
"over 200 hours", the owner's appeal overturned the claim once the pages had vanished.

**Cause.** After [M9](M9-terms-changed-midway.md), a count had to agree under all the terms that might apply, those of the answer's own beginning included. It knew nothing of what had been settled.
And only those last terms said whether a bound was a report that silence cannot undo.

**Fix.** A question records the beginnings of its policy's settled incidents that were under way when some terms ended. An answer that begins within the hours of one is
ruled on by that one's terms, and by no later ones. A bound that pays under earlier terms is a report.

**Tests.** `TestAttackVoidingALaterPartWithTermsThatDoNotJudgeIt` and `TestAttackAppealingALaterPartWhoseReportHasVanished`.

**Cost.** A question's record has a new field. Asking takes a look at the shelf for each version of the terms that has ended. If the terms have changed, and honest beginnings lie on both sides
of the very end of the incident's hours, the count can split.

**Left.** New terms can still leave a claim undetermined if it is asked before the first part is final. It must then be asked again.
