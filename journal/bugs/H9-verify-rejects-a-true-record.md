# H9: `verify` rejected a true record

**Found by** an independent review of the kernel.

**How it showed.** An appeal cited a new article, and was read again. `verify` said that the second reading was on another subject.

**Cause.** The kernel keeps the subject when it reads again. `Verify` worked it out afresh, with the first reading's citations.

**Fix.** `Question.Cited` leaves out the rounds of the present stage.

**Test.** `TestVerifyRejectsATrueRecordWhoseAppealWasReadAgain`.

**Cost.** None.
