# Y7: raising a limit took an earlier incident's payment

**How it showed.** A limit was raised from 10,000 to 50,000, and a later closure was paid 10,000. An earlier one, claimed after that, got 0.

**Cause.** `settle.pay` read the limit of the incident's own terms, and a state that all versions of the period shared.

**Fix.** Each limit under which something is settled has a state of its own, which leaves out later incidents. An incident gets what its own terms allow on that state, as far
as each later state has room under its own limit or one before it. Taking the most that any later version allows would have let a raised limit reach backward.

**Tests.** `TestRaisingALimitTakesAnEarlierIncidentsPayment` and `TestARaisedLimitGivesEarlierIncidentsNoMore`. The rule on limits in `TestLedgerModel` demanded the old
behaviour. It now works out the new amount, and demands exactly that.

A first version let a limit that was lowered and put back share the first one's state. The model found that in 4 of 20,000 histories, and
`TestALimitThatWasLoweredAndPutBackKeepsItsOwnCount` now shows it.

A second let a raise reopen two lower limits that were used up: `TestARaisedLimitDoesNotReopenLimitsThatWereUsedUp`.

**Cost.** A period keeps a state for each limit, and a question is priced for them. An amendment that would give one period a seventeenth limit is refused (`TestAPeriodHasSixteenLimitsAtMost`).

**A promise that gave way.** The documents promised 256 versions, with any params. `TestAPeriodCanHaveASeventeenthLimit` is expected to fail. Each later state must have room under its own limit or one before it, so one claim
runs `settle.pay` for each pair of limits. That is 136 times for 16, and would be 32,896 for 256, in one step that cannot be put off, since it says what is paid. Settling outcomes again ([M35](M35-a-refund-cut-short.md)) does not replace it:
that gives the total in order, and an earlier incident keeps its own limit even where that is more. A renewal starts the count again.
