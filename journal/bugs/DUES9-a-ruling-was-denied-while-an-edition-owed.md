# DUES9: a ruling was denied while another edition owed the loss

**Found by** a tester of sums and outcomes.

**How it showed.** In three ways. The old edition's sum turned on the date, and its sure 0 tied with an offer's. Or the loss was a later part of one under a kept edition. Or the claim's edition had been replaced, and the next one kept.

**Cause.** The choice of an edition compared only sure sums, stopped at a `keep`, and fell back to the newest edition.

**Fix.** A ruling is `unresolved` if any edition might owe more than the chosen one surely does. A kept edition is tried if the adjuster's date is within its reach. A claim whose edition was replaced goes to the edition that has its time, as a retry does.

**Rejected.** To put rulings through the check that claims have. A ruled span runs past the old edition's end, so every ruling after an offer would be unresolved.

**Test.** `TestARulingIsNotDeniedWhileAnotherEditionOwesItsLoss`.
