# LEAD15: an upgrade forgot what a later limit had withheld

**Found by** a tester who followed others' leads. A main shock was awarded 10,000 and paid 100, under a limit that had been cut. After an upgrade its foreshock showed that it had begun under the higher limit, and nothing more was paid.

**Cause.** A carried incident had only its highest award, and all of that counted as paid.

**Fix.** The upgrade reads each policy's results, and works out what each incident was awarded and paid under each version of the terms. A comparison with a hall that was never upgraded showed a second fault, which this mends too: the sum stayed charged to a renewal's limit, so the next incident was paid short.
Where a result could belong to two incidents, or the policy had arrears, the whole award still counts as paid. A guess there could pay twice.

**Test.** `TestACarriedIncidentIsPaidAsOnANetworkThatWasNeverUpgraded`, in `internal/hall`. `scripts/upgrade/compare.py` does the same on real processes with a random book. Before the fix it found this fault in one policy of 240.

**Cost.** An upgrade from rules 3 reads every result once more, and holds those that added to an award in memory.
