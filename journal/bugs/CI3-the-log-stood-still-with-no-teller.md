# CI3: the log stood still when no teller could be reached

**Found by** CI, once, on a busy machine.

**How it showed.** Thirteen nodes could each reach only their neighbours. They stayed at the prevote of height 2, round 0, until the test gave up.

**Cause.** The test's own wires. For each packet they asked twice whether its pair was cut, under one mutex for the whole cluster.
This test's answer shuffled three rings, which takes 0.5 ms under the race detector. On a slower machine packets queued for that mutex until links timed out.

| work in each answer | mutex held | three entries took |
|---|---|---|
| none | 0.2% | 3 s |
| as it was | 87% | 14 s |
| twice | 94% | 51 s |
| four times | 98% | over 90 s |

**Fix.** `partition` asks about each pair once. The cut, the workload and the deadline are the same.

**Test.** `TestBlocksAreDecidedWhenNoAggregatorCanBeReached`.

**Wrong guesses.** The fixes of LOG7 and LOG9. A start in which only nine nodes may sign at height 2: 330 staggered starts all passed.
