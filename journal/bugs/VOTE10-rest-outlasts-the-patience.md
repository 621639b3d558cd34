# VOTE10: a model's fault that ended within the patience still voids the claim

Found by a tester of votes and appeals. Models talked nonsense for 42 s of a patience of 60, and were not asked again.

**Cause.** The rest after nonsense doubled without regard to the patience.

**Fix.** Every rest is at most a sixtieth of the patience.

**Test.** `TestARestAfterNonsenseDoesNotOutlastThePatience`.

**Cost, and what is left.** More calls on a page that always gets nonsense.
