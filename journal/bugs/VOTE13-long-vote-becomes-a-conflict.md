# VOTE13: sites that agree on a long answer end as "the sources contradict each other"

Found by a tester of votes and appeals. Three sites that agreed on 17 berths conflicted.

**Cause.** The vote did not fit.

**Fix.** See [API3](API3-long-answers-conflict.md).

**Test.** `TestSilenceMustBeShown`.
