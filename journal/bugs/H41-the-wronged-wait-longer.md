# H41: at 400 validators, `wronged` misses its limit on the wait

**Found by** simulations of the scenario `wronged` among 400.

**How it shows.** The p99 wait was 42.5, 41.0 and 38.8 s on seeds 8101, 8201 and 8202, where the limit is 40 s. On later rules they gave 37.4, 40.2 and 38.0 s, so 8201 missed it narrowly. At `de4c28b2` that seed gave 39.9 s. Before the fixes of this series it was 33 to 36 s. The limits on wrong and stopped claims are kept.

**Cause.** On seed 8101, the slowest 1% spent 21 s behind other claims on their policy. Those claims had a wrong "no" from five liars, the claimant's appeal, and two by the payer. Each of those appeals
needs a sure count, larger than the one before, and sure counts have grown with the [shares of the risk](H11-risk-spent-again.md). Claims with two true answers, which are [read five times](V5-correction-not-read-again.md), are among the slowest too.

**What was tried.** Smaller sure counts would give up promise 6. [Two readings in place of five](../counting-afresh.md#the-wait-in-wronged) win about a second among 100, 200 and 280, and lose clear claims.
We also built a rule that reads no more once seven seats in eight have answered as they did the time before. It lost no clear claim in `corrections` among 40, on two seeds. Among 280 it won about a second and a tenth of the seats.
That is under half of what seed 8101 lacked, so it was not kept. It was not run at 400.

**Test.** `TestTheWrongedWaitNoLongerThanTheirLimit` runs seed 8101, and is expected to fail. On later rules it passed twice, which is no error, the second time with 37.4 s.
That run took 280 s on a crowded machine, 650 s of processor time, and 9.8 GiB under its soft limit of 10. With no limit it had taken 140 s and 14.9 GB.
So `TestTheWrongedKeepToTheirLimitOnEverySeed` is marked too. It tries up to 30 seeds among 100, from 26, and stops at the first that misses. At `de4c28b2` that was 26 itself, again with 41.4 s, in a run of 3 s.
A mark lets any failure pass, so `TestNoWrongedClaimIsStoppedOrRefused` holds the scenario's other limits, among 100, on the scenario's own seed.
Of seeds 20 to 34 at that size, 21 lost a claim to [censors](H44-censors-at-a-windows-end.md), and 26 missed the wait, with 41.4 s. Nothing smaller had shown it: the whole scenario gives 34 s among 100 and 200,
and a run of 20 s among 280 misses the limit on the old rules too.

**Since then.** With [hints](../the-slowest-percent.md), the whole scenario among 400 gave 35.4 s on seed 9103. Among 100, seeds 26 to 41 now keep the limit, and 42 misses it with 42.2 s. That was not traced, so this stays open.
