# EVID1: a remembered retraction bound only the prompt that had read it

**Found by** a tester of evidence.

**How it showed.** Sites reported 60 hours, and then that the port had stayed open. A claim was denied. The holder named the closure's third day, for which the model found nothing in the retraction, and was paid.

**Cause.** [TWIN2's fix](TWIN2-another-question-voids-a-claim.md) let an article say nothing to another prompt unless it had told of the report's beginning. A denial tells of none.

**Fix.** If a site gave no beginning, its article keeps those that the question sought: one incident's hours from the start of the dates that it names, or else all of its dates. It is missed beside a report that began then. On a policy that pays once and dates nothing, it is missed beside a report that was published in that question's dates.

**Tests.** `TestADenialBindsAnotherPromptOnItsDates` and `TestADenialOfALaterDayVoidsNoUndatedClaim`.

**What failed.** To go by all the dates of a question that names a day let a denial of the 3rd void a closure of the 9th. To miss it always where nothing is dated let a denial of the 14th do so.

**Not taken.** To miss it whenever it superseded the report. "The port is open" on a later day would then void a true claim, as in TWIN2.

**Cost.** If a model takes such an article for a denial, on [named dates](REDO1-an-all-clear-voids-a-closure.md) that hold the closure, the claim is undetermined until a later report. Its replies are those of a retraction.
