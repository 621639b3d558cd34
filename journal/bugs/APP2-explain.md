# APP2: `explain` told an open claim as paid

**Found by** a tester of the clients.

**How it showed.** One node changed the status in its record, and the command printed "final, and paid 1000".

**Cause.** The proved status chose the unchecked path, which then printed the record's own status.

**Fix.** An open record must have the question's id and status, and no payment. Otherwise the question is read again, and the next node is asked.

The SDKs' plain `record` is still one node's word, as their documents say. `export` is the proved form.

**Tests.** `TestTheStoryOfAnOpenQuestionAgreesWithItsStatus`.

**Cost.** None among honest nodes.
