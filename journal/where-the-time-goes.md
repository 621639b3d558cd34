# Where the time goes at 400

## The questions, written before the first run

Rules 5 have never run at full size, and no earlier run measured how a machine's time divides. One machine cannot show these:

1. What is the p99 of `peak` under rules 5, before any work on speed?
2. How do the validators differ at each stage of a block, and why are the last ones last?
3. How much of a machine's time goes to computing, to sending, to the disk and to waiting?

The smallest cluster that answers them is the target's own: 400 validators on 100 machines of 8 cores.
Each machine ran four validators, and its share of the simulated world and of the load. The machines are virtual, they differ in speed, and their traffic goes through tunnels that use their own cores.

## Before the work on speed

This is [one run](reports/peak-400-seed-120201.json) of `peak`, on seed 120201, under rules 5 as they stood at commit 10f77a56. It had no violation, wrong answer or wrong payment.
**It refused 11.6% of the questions, and the rest had a p99 of 85 s.** Rules 4 had given 63 s with no refusal, on other machines, so the two runs do not say how much of that is the code.

| | measured | the limit | how the limit is counted |
|---|---|---|---|
| **The job** | | | |
| p99 wait, of the acknowledged | 85 s | 13.2 s | Models, windows and appeals take 12.7 s in sim with a free log. Any protocol that puts verdicts on a log adds three steps |
| typical wait | 45 s, with the refused | 8.2 s | 7.9 s in the same way, and two steps |
| a step | 1.75 s | 0.15 s | the time of a block in this run's first five seconds, while blocks were nearly empty |
| the loop's gain | 0.88 | | |
| **A request, by phase** | **typical** | **slowest 1%** | |
| to the log, and back with a proof | 9.1 s | 9.0 s | |
| hearings | 21.9 s | 34.0 s | |
| appeal windows | 5.1 s | 6.4 s | |
| appeals | 0.3 s | 4.2 s | |
| behind earlier claims on its policy | 5.9 s | 35.3 s | |
| **A block, by phase** | **half of the validators** | **90%** | **the last** |
| waiting for its proposal | 0.66 s | 0.69 s | 0.90 s |
| receiving and checking its 2.4 MB | 0.29 s | 0.31 s | 0.56 s |
| prevotes | 0.24 s | 0.30 s | 0.54 s |
| precommits | 0.17 s | 0.20 s | 0.65 s |
| from its decision to its duties | 0.73 s | 1.96 s | 13.7 s |
| **A machine's eight cores** | **half of the machines** | **90%** | **the last** |
| computing, in programs | 50% | 56% | 59% |
| in the kernel | 23% | 24% | 26% |
| stolen by its host | 4% | 8% | 34% |
| idle while a task waited for the disk | 0.2% | 0.3% | 0.3% |
| idle otherwise, which is waiting for other validators | 23% | 14% | 7% |
| time in which some task waited for a core | 41% | 50% | 54% |
| sending, which is part of the above: the tunnels' cores | 1.0 | 1.1 | 1.2 |
| sent, in a second | 14 MB | 19 MB | 21 MB |

A validator's or a machine's figure is its mean over the two minutes in which questions arrived. Each row is ranked by itself, so a column does not add up. The rows on idle time are 100% less the busy share.
Applying a block overlaps with waiting for the next proposal, since that is what the proposer waits for.

**Why the last ones were last.** Of the eight slowest validators, one had more work: it was one of the three keepers of the application's texts. Three were on a machine that lost a third of its time to its host.
The other four shared a machine that was 86% busy on the same work as the rest, so we take it for a slower machine. No block waits for any of them, since a proposer waits for three in five.

**What a validator computes,** from five profiles of seconds 45 to 65, as shares of its 1.14 cores:

| | |
|---|---|
| applying blocks, which is serial | 20% |
| opening and counting votes, on every core | 11% |
| the collector | 9% |
| checking a proposed block's signatures and reading it | 7% |
| parsing pages | 6% |
| system calls, nearly all for sockets | 6% |
| model calls and their replies | 5% |
| encoding checkpoints | 4% |

**What follows.** The machines were busy, and the tail did not set the pace. So each validator must have less to do, and the proposer must stop passing the hall's time on to every block.
The disk is no cause. The kernel and the tunnels take a third of what is used, so fewer packets are worth as much as quicker code.

## After the first changes

**The question, written before the run.** Batches now travel ahead of their proposal, seals travel beside the log, a question takes a fifth fewer bytes, and readers no longer poll every member.
Each was measured in a rig on one machine, and such rigs have been wrong about 400 before. Does the step stay short among 400, and what is then largest?

It did not. [That run](reports/peak-400-seed-120202.json) refused 8% of the questions, and the rest had a p99 of 72 s. Its machines were the worst that we have had: a tenth of them lost over a quarter of their time to their hosts.
Packets had halved, and a block's bytes now arrived in 0.11 s and not 0.29. But the machines were as busy as before, and the hall had hardly been touched yet.

**Our wrong guess** was that taking the bytes off a block's path would be most of the cure. It only let the blocks run at the pace of the processors. Slow machines then made seats late, late seats were replaced, and a question took 19.8 seats in place of 16.
In a trace of one validator, applying a question took 160 µs, which is over twice what the benchmark on a quiet machine gives. Four validators share each machine's caches, and its eight cores are hyperthreads.

## After the hall was made cheaper

**The question, written before the run.** The second run was short of processors. Since then the hall, the signatures and the parsing of pages have become cheaper, and appeals and first hearings begin sooner.
Does a validator now fit its share of a machine? And do two more threads, which the run turns on and off every ten seconds, shorten the votes on a block?

[That run](reports/peak-400-seed-120203.json) **refused nothing, and had a p99 of 21.0 s.** The table has all three runs. **Each had its own machines, and the third's were the best,** so some of its gain is theirs.

| | before | first changes | cheaper hall | the limit |
|---|---|---|---|---|
| refused | 11.6% | 8.0% | none | |
| p99 wait, of the acknowledged | 85 s | 72 s | **21.0 s** | 13.2 s |
| typical wait | 45 s | 33 s | 11.4 s | 8.2 s |
| a step | 1.75 s | 1.40 s | 0.33 s | 0.13 s, an empty block in the third run |
| the loop's gain | 0.88 | 0.80 | 0.73 | |
| **A request: typical, and slowest 1%, s** | | | | |
| to the log, and back with a proof | 9.1, 9.0 | 5.1, 4.5 | 1.1, 1.4 | |
| hearings | 21.9, 34.0 | 18.8, 41.1 | 4.7, 11.0 | |
| appeal windows | 5.1, 6.4 | 5.1, 5.2 | 5.0, 5.4 | |
| appeals | 0.3, 4.2 | 0.2, 2.4 | 0.1, 2.5 | |
| behind earlier claims on its policy | 5.9, 35.3 | 2.3, 25.0 | 0.6, 3.3 | |
| **A block: half of the validators, 90%, the last, s** | | | | |
| waiting for its proposal | 0.66, 0.69, 0.90 | 0.33, 0.36, 0.57 | 0.14, 0.16, 0.25 | |
| receiving and checking it | 0.29, 0.31, 0.56 | 0.11, 0.13, 0.23 | 0.026, 0.030, 0.033 | |
| prevotes | 0.24, 0.30, 0.54 | 0.15, 0.17, 0.46 | 0.046, 0.055, 0.12 | |
| precommits | 0.17, 0.20, 0.65 | 0.11, 0.15, 0.34 | 0.041, 0.054, 0.26 | |
| from its decision to its duties | 0.73, 1.96, 13.7 | 0.58, 6.2, 13.3 | 0.09, 0.35, 1.1 | |
| **A machine: half, 90%, the last, in percent** | | | | |
| computing, in programs | 50, 56, 59 | 49, 56, 62 | 46, 54, 62 | |
| in the kernel | 23, 24, 26 | 16, 18, 20 | 15, 17, 20 | |
| stolen by its host | 4, 8, 34 | 9, 26, 58 | 3, 13, 26 | |
| idle while a task waited for the disk | 0.2, 0.3, 0.3 | 0.3, 0.5, 0.6 | 0.4, 0.5, 0.6 | |
| idle otherwise, waiting for others | 23, 14, 7 | 23, 10, 5 | 34, 21, 13 | |
| the tunnels' cores, which is sending | 1.0, 1.1, 1.2 | 0.5, 0.7, 0.9 | 0.5, 0.6, 0.9 | |
| thousands of packets sent a second | 11.4, 12.4, 14.5 | 5.4, 6.4, 7.0 | 4.0, 4.9, 5.2 | |
| a validator's cores | 1.12, 1.24, 1.51 | 1.08, 1.24, 1.43 | 1.03, 1.19, 1.42 | |
| most memory | 5.2 GB | 2.7 GB | 2.1 GB | |

A validator's cores hardly fell, but it now applies five times as many blocks, and ends every question. In both later runs, all eight of the slowest validators were on machines that lost a tenth or more of their time to their hosts.

**What these two runs do not show.** We gave the machines back before the shards had compared their validators' histories, so each report has 400 violations that say only that.
Every question's record was checked, and neither run had a wrong answer or a wrong payment.

**What is largest now.** In the half minute before the story, the p99 was 15.4 s, with blocks of 0.15 s. In the story it was 21 to 24 s, with blocks of 0.3 s. Over half of such a block is the wait for its proposal, which waits for the halls.
So the gain is still 0.73, though it now multiplies a much shorter time.

## Three regions, and a quarter more

**The questions, written before the runs.** A proposer no longer waits for the very last straggler after a block that did not wait, and checkpoints come more often. On one set of machines:

1. What is the p99 now, in a run whose validators are all compared at the end?
2. What does it become in three regions, 80, 150 and 220 ms apart? Streams, flooded seals and eight tellers have met distance only in virtual time.
3. With a quarter more of the load, the story and the models' slots, what gives way first?

These are one run each of commit 96f1295f, on one set of machines, which were worse than the third run's. [The run in one place](reports/peak-400-seed-120204.json) **kept every limit of `peak`, and had no violation.**
[The run in regions](reports/peak-400-regions-120205.json) had no wrong answer or payment, but we stopped it before its validators were compared.

| | one place | its limit | three regions | its limit |
|---|---|---|---|---|
| refused | none | | 0.14%, by [the door](a-door-for-the-log.md) | |
| p99 wait | **26.8 s** | 13.1 s | **42.4 s** | 14.1 s |
| typical wait | 13.5 s | 8.2 s | 19.1 s | 8.8 s |
| a step; its limit is an empty block | 0.51 s | 0.13 s | 1.18 s | 0.45 s |
| the loop's gain | 0.68 | | 0.66 | |
| **A request: typical, and slowest 1%, s** | | | | |
| to the log, and back with a proof | 1.3, 1.5 | | 3.4, 3.7 | |
| hearings | 6.2, 16.6 | | 8.6, 17.8 | |
| appeal windows | 5.0, 5.1 | | 5.1, 5.5 | |
| appeals | 0.1, 3.9 | | 0.1, 3.6 | |
| behind earlier claims on its policy | 0.9, 3.9 | | 2.0, 15.8 | |
| **A block: half of the validators, 90%, the last, s** | | | | |
| waiting for its proposal | 0.13, 0.14, 0.33 | | 0.40, 0.44, 0.61 | |
| receiving and checking it | 0.038, 0.041, 0.050 | | 0.079, 0.094, 0.13 | |
| prevotes | 0.062, 0.077, 0.20 | | 0.21, 0.24, 0.45 | |
| precommits | 0.046, 0.062, 0.10 | | 0.15, 0.17, 0.39 | |
| from its decision to its duties | 0.16, 1.19, 4.2 | | 0.30, 1.3, 10.3 | |
| **A machine: half, 90%, the last, in percent** | | | | |
| computing, in programs | 47, 52, 57 | | 44, 48, 55 | |
| in the kernel | 15, 17, 19 | | 16, 18, 19 | |
| stolen by its host | 6, 21, 40 | | 7, 21, 49 | |
| idle while a task waited for the disk | 0.4, 0.5, 0.8 | | 0.3, 0.3, 0.5 | |
| idle otherwise, waiting for others | 29, 16, 8 | | 31, 19, 6 | |
| the tunnels' cores, which is sending | 0.5, 0.6, 0.8 | | 0.6, 0.8, 0.9 | |
| a validator's cores | 1.03, 1.14, 1.28 | | 0.96, 1.04, 1.18 | |

The last validators were again those whose hosts took a tenth to a half of their time. We did not run the quarter more. These machines were short of cores at the peak itself, so it could only have shown that again.

## What stood in the way then

The p99 in one place is 1.6 to 2.0 times its limit, and in regions three times.

1. **The tail of slow machines now costs as much as the mean.** The median validator applies a block in 0.16 s, and the slowest tenth take over 1.2 s. In the story, 40 to 80 validators were drawn last, where the pauses explain 8.
   A hearing with a seat on a slow machine waits for it or calls more seats, so the slowest 1% spend 16.6 s in hearings, against 11.0 s on better machines.
2. **A validator still uses a whole core,** and the hall is nearly half of that. A question costs 0.8 to 0.9 of what it did under rules 4, and the aim was half: see [the hall's rows](rows.md) and [what is kept](keeping-for-less.md).
3. **The models are full during the story.** In sim, that adds about 1.1 s to the p99.
4. **In regions, half of a block is the wait for its proposal,** and the slowest claims then spend 16 s behind earlier claims on their policies.

## A trace of each block

**The questions, written before the runs.** Over half of a block is the wait for its proposal, and the means of the metrics do not say who waits for whom. Two short runs of 80 s record when each validator reached each stage of each block.

1. In one place, does it help to give the hall less priority than the log, or never to wait for responses? The run changes between the three every twelve blocks.
2. In three regions, what does a block take once proposers do not wait?
3. How long does a real seat take from its duty to its vote, and how much of that is its fetches and its model?

[In one place](reports/peak-400-traced-130301.json) the p99 was 27.0 s, and [in regions](reports/peak-400-regions-traced-130302.json) 39.6 s. [The stages of a block](stages-of-a-block.md) has the traces.
A seat took 1.66 s, of which a fetch took 0.17 s, the model's queue 0.13 s and a call 1.22 s. The hosts took only 1%, and yet the middle machine was up to 88% busy in the story, and 94% in regions.

**Our wrong guess** had been that hearings waited for the budget of seats. None ever did, in any run.

## After the second round of changes

**The question, written before the runs.** Seats now reveal without waiting for their halls, unneeded calls are cancelled, failed rounds are shorter, and a validator allocates a fifth less. What is the p99 in one place and in regions, and what is largest then?

A first try was lost, at a cost of 105 core-hours. Its build had a trial for measuring only, which gave the hall three threads of low priority, and that deadlocked at the first checkpoint. A quick run among four had taken no checkpoint.
One more machine, by itself, answers a question of [long windows](long-windows.md) that needs twenty quiet minutes.

[The second try](reports/peak-400-seed-130303.json) had a p99 of 24.1 s, though the step had fallen to 0.25 s. The bottleneck had moved to the models. Spare seats now survived a short queue, and up to 77 validators were drawn last.
So the middle model's queue reached 1.2 s, a seat took 3 s in place of 1.5 s, and a question read 44.1 pages. We did not go on to regions.

## With failures, a quarter more, and in regions

**The questions, written before the runs.** Steering now gives up spare seats sooner when the models fill. None of the following has run at 400 under rules 5, and a simulation does not show what slow machines do to it. On one set of machines:

1. What is the p99 of `peak`, in a run whose validators are all compared?
2. What is it when a tenth of the validators die, as in `loss`?
3. What is it when forty lose power in the story, and how soon do they catch up?
4. Is anything refused with a quarter more of the load, the story and the slots?
5. What is it in three regions?

[PERFORMANCE.md](../docs/PERFORMANCE.md#on-400-real-validators) has the first four, of commit e79794a7. `peak` kept every limit, and had no violation. **We gave the machines back a moment too soon for the fifth, and lost it.**
We also stopped `loss` before two machines had checked their records, and its report counts 2,511 gaps in the order and 2,264 short payments. A machine's missing records cause both, but we have not shown that they explain every one.

The table sets `peak` beside the earlier run whose hosts took about as much. They had different machines, so they are no pair.

| | before | now | the limit |
|---|---|---|---|
| p99 wait | 26.8 s | **21.2 s** | 13.1 s |
| typical wait | 13.5 s | 11.6 s | 8.2 s |
| a batch, from sending to applying | 0.49 s | 0.35 s | 0.13 s |
| the loop's gain | 0.68 | 0.72 | |
| **A request: typical, and slowest 1%, s** | | | |
| to the log, and back with a proof | 1.3, 1.5 | 1.0, 1.4 | |
| hearings | 6.2, 16.6 | 4.7, 14.3 | |
| appeal windows | 5.0, 5.1 | 5.0, 5.4 | |
| appeals | 0.1, 3.9 | 0.1, 1.9 | |
| behind earlier claims on its policy | 0.9, 3.9 | 0.9, 1.8 | |
| **A block: half of the validators, 90%, the last, s** | | | |
| waiting for its proposal | 0.13, 0.14, 0.33 | 0.12, 0.14, 0.25 | |
| receiving and checking it | 0.038, 0.041, 0.050 | 0.025, 0.030, 0.064 | |
| prevotes | 0.062, 0.077, 0.20 | 0.049, 0.061, 0.12 | |
| precommits | 0.046, 0.062, 0.10 | 0.038, 0.050, 0.14 | |
| from its decision to its duties | 0.16, 1.19, 4.2 | 0.10, 0.41, 3.0 | |
| **A machine: half, 90%, the last, in percent** | | | |
| computing, in programs | 47, 52, 57 | 43, 48, 53 | |
| in the kernel | 15, 17, 19 | 14, 16, 17 | |
| stolen by its host | 6, 21, 40 | 8, 19, 37 | |
| idle while a task waited for the disk | 0.4, 0.5, 0.8 | 0.5, 0.6, 0.9 | |
| idle otherwise, waiting for others | 29, 16, 8 | 34, 22, 10 | |
| the tunnels' cores, which is sending | 0.5, 0.6, 0.8 | 0.5, 0.6, 0.8 | |
| a validator's cores | 1.03, 1.14, 1.28 | 0.96, 1.05, 1.17 | |

## What stands in the way

The p99 in one place is 1.6 times its limit. Before the story it is 15 to 16.5 s, and in the story up to 25 s.

1. **Validators on slow machines are drawn last,** 30 to 48 of them in the story. The bars then rise, and the others' models fill up. In [simulation](seats-in-the-story.md), the story took 17 s with half as many laggards, and no steering made up for them.
2. **They lag because a validator still uses nearly a core.** The hall is bound by [its instructions](instructions.md), and not by memory as we had thought.
3. **Questions that are read again are now a third of the slowest 1%,** and appealed ones nearly another third. There were 3,382 of the first, where earlier runs had about 1,000, since a divided count on pages that were lately clear is now read again.
   That rule gained 0.3 s in simulation. It has not been run both ways at 400.

## The two runs that were cut short

**The questions, written before the runs.** Does `loss`, on the same seed and left to finish its checks, have any gap in the order or any short payment? And what is the p99 in three regions? Both run on commit c1e5d799.

With every record checked, `loss` had no gap and no short payment. **But its p99 was 43.7 s, where the first run had 23.9 s.** Its hearings typically took 11.7 s.
The hosts took less time from these machines, yet a validator used 1.12 cores in place of 0.94, and some of them lacked AVX-512. The two builds differ only in how rulings are paid, so we put it down to the machines. We did not run `peak` in one place on them.
In three regions the p99 was 41.0 s, which is no better than before.

## The release, beside the last one

**The questions, written before the runs.** Sets of machines differ so much that no two of our figures at 400 have been a pair. On one set of 100 machines, by turns:

1. What has the code gained? We run `peak` on this release, and on the last one, fe2fbafc.
2. How far do two runs of one build differ?
3. Does reading a divided count again, when its pages were lately clear, help or hurt among real validators? Such questions are a third of the slowest 1%, and only a simulation has run the rule both ways.
4. What is the p99 in three regions, on machines whose p99 in one place we know?

Forty validators on one machine cannot answer these. There, the two releases differ by only 0.3 s, since blocks are small and no model is full.

These ran in the order shown, all on seed 140401, and took 450 core-hours. The hosts took 6% to 8% of the median machine's time, and half or more of the worst machine's.

| | [this release](reports/peak-400-first-140401.json), 0d281c1e | [the last release](reports/peak-400-rules-4-140401.json), fe2fbafc | [0d281c1e without the rule](reports/peak-400-no-rereading-140401.json) | [this release](reports/peak-400-seed-140401.json), ef47ba71 | [ef47ba71 in three regions](reports/peak-400-regions-140401.json) |
|---|---|---|---|---|---|
| **p99 wait** | **19.9 s** | **65.5 s** | 20.7 s | **19.6 s** | **28.8 s** |
| typical wait | 11.5 s | 29.4 s | 11.6 s | 11.3 s | 15.6 s |
| the story's p99 | 23.2 s | 64.6 s | 23.7 s | 22.1 s | 31.3 s |
| seats a question | 17.6 | 17.0 | 18.2 | 17.6 | 17.2 |
| pages a question | 42.9 | 44.8 | 43.6 | 43.2 | 43.3 |
| questions that were read again | 2,431 | | 1,012 | 2,189 | 2,616 |
| a step | 0.24 s | | 0.24 s | 0.26 s | 1.0 s |
| the loop's gain | 0.69 | | 0.62 | 0.74 | 0.49 |
| most memory | 2.2 GB | 8.2 GB | 2.2 GB | 2.3 GB | 2.3 GB |
| validators whose histories were compared | 396 | 393 | none | 392 | none |

1. **The code gained a factor of 3.3.** The last release's 65.5 s is close to the 63 s that it had on other machines.
2. **Two runs differed by 0.3 s.** Their builds differ in how a ruling is valued, and in two small fixes that `peak` should not meet.
3. **The rule on reading again stays.** Our guess was that it might be doing harm, since its questions are so slow. Without it they were outvoted instead, which took more seats and slowed the other questions. One run cannot prove a gain of 0.7 s, but it shows no loss.
4. **Distance adds 9 s.** Our earlier figure for regions, 41 s, was as much about its machines as about distance. The slowest 1% spend 7.9 s behind earlier claims on their policies, against 2.8 s in one place.

**What these runs do not show.** The one or two slowest machines had not compared their validators' histories when the others left, and so never finished. We stopped the third and the last run before any had. Each report counts a violation for every validator that was not compared. The runs of this release have no other.
One machine of the last release's run wrote no results, which is a fault of that release's lab. We merged the other 99 with a copy of its lab that leaves the missing 1% of questions out. Its report therefore shows gaps in the order and in the payments, and proves neither.

**What gives way next** is unchanged. The p99 is 16 to 17 s before the story, and 20 to 22 s in it. Eight validators are paused at any time, but 33 to 49 are drawn last in the story, since their machines are behind. Two fifths of the slowest 1% are appealed questions.

## Targets that were last measured under rules 3

| target | measured |
|---|---|
| `catastrophe`: the last payment in 90 s | 94.7 s, in [one run](reports/catastrophe-400-seed-91104.json) among 400 |
| [`consortium`](storm.md), on 16 validators and one machine of 32 cores: the last payment in 90 s | 74 to 80 s in three runs, two with a correction and a crash. Two more were far too slow, on a machine that had much other work |
| `large`: one replica follows it on 0.7 core | 1.8 cores |
| [a million policies](idle-policies.md) load in 120 s | on a busy machine, 78 s from Python, up to 140 from Go and 189 from TypeScript. On five busy cores, [201 s and 338 s](bugs/KNOWN41-runs-that-did-not-finish.md) |

## The release among 40

These are the p99 waits of `peak` among 40 validators, by turns on one machine of 32 cores. The host was busy during the older versions' runs on the third seed, and during all runs on the fourth.

| seed | 140401 | 140402 | 140403 | 140404 | 140405 | 140406 |
|---|---|---|---|---|---|---|
| the first version, 7d4b82c | 13.01 | 13.14 | 18.56 | 13.47 | 14.64 | 13.09 |
| the last release, fe2fbafc | 14.85 | 15.01 | 15.25 | 16.23 | 15.45 | 14.89 |
| this release: b8e084f6, and from the fourth seed cba29cad | 14.67 | 14.69 | 14.85 | 14.73 | 15.20 | 14.82 |

This release beat the last one on every seed, but by only 0.1 to 0.3 s on a quiet host. At this size the log was never the bottleneck, so the work on it gains little.
