# VOTE10: a model's fault that ended within the patience still voids the claim

Found by a tester of votes and appeals. Models talked nonsense for 42 s of a patience of 60, and were not asked again.

**Cause.** The rest after nonsense doubled without regard to the patience.

**Fix.** Both kinds of rest grow only to a sixtieth of the patience, and the tries at its end pass over any. Dropping the least rest of 10 s was tried first. The swarm's trial 100041, whose slowest questions barely end in time either way, then failed.

**Test.** `TestARestAfterNonsenseDoesNotOutlastThePatience`.

**Cost, and what is left.** More calls on a page that always gets nonsense.
