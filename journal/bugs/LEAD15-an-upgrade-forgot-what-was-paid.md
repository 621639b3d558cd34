# LEAD15: an upgrade forgot what a later limit had withheld

**Found by** a tester who followed others' leads. A main shock was awarded 10,000 and paid 100, under a limit that had been cut. After an upgrade its foreshock showed that it had begun under the higher limit, and nothing more was paid.

**Cause.** A carried incident had only its highest award, and all of that counted as paid.

**Fix.** The upgrade reads each policy's results, and works out what each incident was awarded and paid under each version of the terms. A comparison with a hall that was never upgraded showed a second fault, which this mends too: the sum stayed charged to a renewal's limit, so the next incident was paid short.
A result between two incidents goes to the one that the old rules chose, and arrears go to the one incident that was paid short.

**What the old data lacks.** Rules 2 kept arrears as one sum. Take two incidents that were paid 900 and 1,000 short, and arrears of 500. If those are the first's, it lacks 400, and if they are the second's, 900.
Both leave the same sum and the same results. So a claim that would give either other terms pays nothing, and its result says why.
The same goes for a result within the tolerance of one incident's last hour, and near another. A full replay of the old rules might place that, and was not built.

**Test.** `TestACarriedIncidentIsPaidAsOnANetworkThatWasNeverUpgraded`, and those beside it in `internal/hall`. `scripts/upgrade/compare.py` does the same on real processes with a random book. Before the fix it found this fault in one policy of 240.

**Cost.** An upgrade from rules 3 reads every result once more, and holds those that added to an award in memory.
