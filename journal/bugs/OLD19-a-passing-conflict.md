# OLD19: sites that conflict for 10 s void a claim

Found by a tester of the stated limits, and before that as [V34](V34-an-appeal-meets-a-passing-conflict.md). Three sites said 0, 31 and 70 hours for ten seconds, and then 0, 70 and 70. A claim ended as `sources_conflict`, and an appealed payout as `across_threshold`.

**Cause.** A seat gave such sites two seconds.

**Fix.** A seat whose vote would leave the question undecided looks once more, 15 s after its hearing's call. It keeps what it saw before, and votes on that unless every page has loaded again and no site has fallen silent.
V34's second try read a passed count again, and paid over corrections that had gone meanwhile. Keeping the earlier look in the seat changes no count and no record.

**Tests.** `TestSitesThatConflictForTenSecondsVoidNoClaim`, and `TestAFaultNeverEndsAConflict`, seven of whose eight cases fail with the wait alone.

**Cost.** A true conflict takes about 12 s longer, and an appeal holds its contract meanwhile. See also [the scenarios](../cost-of-rules-4.md#in-simulation-among-400).

**The limit.** Sites that still conflict when a wait ends look like sites that always will. A hearing that is read again gives them only two seconds more. Nothing is paid or closed, and the claim can be made again.

## Why it was once undone

With it, `targeted` among 40 stopped 10 of 313 claims, where the limit allows 9. The wait was not the cause.

The same eight are stopped with it and without. On each, four honest models are wrong on every call, so 13 liars leave 23 seats where 24 are needed.
The other two were a wrong "no", which any change of a run's course draws afresh. In both, liars held seven of the first eight seats. Over twenty had been called, and the liars passed their count by answering before those.

That was a fault of its own. Steering now holds back an ordinary count while seats at work could put it under the floor: `TestLiarsPassNoDenialByAnsweringFirst`. It calls no more seats.
The run then stops only those eight, and its p99 wait is 33.5 s, against 33.0 s with neither change. Liars who hold all of the first five seats still pass a "no", one time in 500, so a later change can still draw two.
