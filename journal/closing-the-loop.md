# Rigs that close the loop

## The problem

Rules 4 did not hold `peak` on 400 real validators. Each column is one run of commit fe2fbafc, on 100 virtual machines of 8 cores.

| | one place | three regions, 80, 150 and 220 ms apart |
|---|---|---|
| the p99 wait | 63 s | 90 s, with 0.8% refused |
| a block, in the first five seconds and late in the story | 0.16 s, 1.4 s | 0.54 s, 2.2 s |
| the step, from a duty to its record on the log | 1.6 s | 2.3 s |
| a block's time, fitted to its size | 0.13 s, and 0.38 s a megabyte | 0.44 s, and 0.36 s a megabyte |

A proposer waits for the last block to be applied. So a slow block gathers more bytes, and more bytes make the next block slower. A block takes `fixed / (1 − gain)`, where the gain is the log's megabytes a second, times the seconds that a megabyte adds.
The log carried 2.4 MB a second, so the gain was 0.9. Through four real runs, the p99 was 13.3 s plus 30.5 steps.

No rig on one machine had shown this, because each of them opened the loop. `bench --validators 40` has a tenth of the bytes, and so a tenth of the gain. `BenchmarkCrowd` and `BenchmarkUplinks` fix the size of a block.
`sim --crowded` has no proposer that waits, and no cost that grows with the open questions.

## The rigs

[BENCHMARKS.md](../docs/BENCHMARKS.md#when-blocks-run-away) has the commands.

**`sim --loop`** runs the real hall and judges, and times each block by costs that were fitted to the real runs. These are one run each, of `peak` at 100 validators.

| | real | sim |
|---|---|---|
| one place: the p99 | 63 s | 45 s |
| three regions: the p99 of those that were acknowledged, and the share refused | 83 s, 0.8% | 57 s, 5.1% |
| `loop_gain`, in one place and in three regions | about 0.9 in one place | 0.75, 0.55 |
| `step_s`, which is the median while questions arrive | | 1.2 s, 1.6 s |

So it shows the runaway, and its tail is too hopeful. Trust its rankings, and not its seconds. The gain in regions is lower because distance adds to the fixed time, so a gain alone does not say how long the step is.

At 400 validators, one run gave a gain of 0.85 and a step of 1.65 s, which are close to the real ones. Its acknowledged questions had a p99 of 55 s, and 4.6% were refused, where the real run refused none. It takes about a quarter of an hour and 10 GB.
Our first try at that size refused 31%, with a step of only 0.44 s. We had kept the cost of a vote that suits 100 validators, so the budget of seats bound long before the log did. That cost now follows the size.
The run also found that an incident from before 1900 was taken for an undated one, which no smaller run has enough incidents to meet.

**`BenchmarkLoop`** runs 21 real logs, whose halls are sleeps. It measures the gain directly, against the same logs with no load. These are one run each, in one place, on a busy machine.

| applying a megabyte takes | proposers wait: gain, step | proposers never wait: gain, step |
|---|---|---|
| 55 ms | 0.44, 0.31 s | 0.36, 0.40 s |
| 250 ms | 0.78, 0.93 s | 0.36, 0.42 s |

Waiting wins while the hall is cheap, and feeds the runaway once it is not.

**`BenchmarkQuestion -loop real`** records its log under the closed loop, so that a question's cost is measured with the backlog of an overloaded network. Clients then send their questions again, so it counts each question once.

**The lab's report** has `loop_gain`, `step_s` and `stolen_share`. The gain is the median slope between every two steps of five seconds, times the median rate of bytes. We chose medians because one step of the real run, in which blocks took 3.5 s, would pull a fit by least squares.
The estimate needs blocks of different sizes, so it means little in a run whose blocks are all small.

## What each cure might gain

These are from the sim with assumed costs, one run for each cell, as p99s in seconds in one place and in three regions. Seeds differ by up to 6 s. Only the first change and the fourth were really tried.

| change, by itself | p99 |
|---|---|
| none | 45, 55 |
| proposers never wait | 32, 40 |
| the hall costs half | 22, 38 |
| no cost grows with the open questions | 26, 37 |
| the next proposer spreads batches ahead | 24, 54 |
| requests do not wait a block for their date | 33, 56 |
| a block's fixed CPU falls from 90 to 50 ms | 32, not run |
| all but the first, together | 19, 25 |

**What lost.** Putting votes ahead of requests in a full block gave 55.9 s against 55.4, since blocks fill only once all is lost. Proposers in geographic order gave steps of 1.29 to 1.54 s on real logs, against 1.24 to 1.40. Neither option is kept in the rigs.

## A shard saves a draft

Two runs at 400 were spoiled in the same way. One machine's validator was still catching up when the others left. Its shard waited for the log, and never wrote its part, so 1% of the questions were missing and order and payments could not be checked.

A shard now saves a draft when its clients are done, and again when their records are checked. `merge` takes a draft in place of a part that never came. It counts a violation for each validator that was not compared, so such a run can give its waits and still cannot pass for clean.
We rejected a shorter wait for the validator, which would only have moved the moment at which the part is lost.
