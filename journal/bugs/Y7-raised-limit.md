# Y7: raising a limit took an earlier incident's payment

**How it showed.** A limit was raised from 10,000 to 50,000, and a later closure was paid 10,000. An earlier one, claimed after that, got 0.

**Cause.** `settle.pay` read the limit of the incident's own terms, and a state that all versions of the period shared.

**Fix.** Each limit under which something is settled has a state of its own, which leaves out later incidents. An incident gets what its own terms allow on that state, as far
as some limit of the period leaves room on the whole. Taking the most that any later version allows would have let a raised limit reach backward.

**Tests.** `TestRaisingALimitTakesAnEarlierIncidentsPayment` and `TestARaisedLimitGivesEarlierIncidentsNoMore`. The rule on limits in `TestLedgerModel` demanded the old
behaviour. It now works out the new amount, and demands exactly that.

A first version let a limit that was lowered and put back share the first one's state. The model found that in 4 of 20,000 histories, and
`TestALimitThatWasLoweredAndPutBackKeepsItsOwnCount` now shows it.

**Cost.** A period keeps up to eight states, and a question is priced for each.

**Left.** A ninth limit in one period shares the state before it, so the old fault can show there.
