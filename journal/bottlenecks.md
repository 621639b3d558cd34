# Bottlenecks on the way to 400 real validators

In the order found. All runs are `peak`; the machines have 8 cores, are shared with other tenants, and differ in speed by
up to two times. `docs/PERFORMANCE.md` has the runs that count.

**1. Questions on which validators split** (sim). They set the p99, at 36 s. See `close-calls.md`.

**2. Silence that fed on itself** (sim). See `stalled-reveals.md`. After these two, forty real validators gave a p99 of 16.6 s.

**3. A hiccup became a collapse** (`ec05e0c`, 80 machines, stopped after 55 s). Blocks came every 280 ms, which was better
than the design's own trial of 0.6 s. Then for 7 s there were only six, probably because every node encoded its first
checkpoint at once. The network never recovered, and refused a quarter of what was sent. The profile showed the hall
searching very wide ballots, so the stall had made it call seats for everyone at once. Pausing 28% for 2 s in sim did the same
(`scenarios/extra/hiccups.yaml`). Fixes: wait out mass lateness; encode checkpoints off the block path (`snapshots.md`).

**4. Signatures** took 25% of the CPU in that profile, the collector 12%, and a debug string in CometBFT 22% of all
allocation. See `node-cpu.md`. We had expected judging to be the largest cost, and it was about a tenth (`desk-cpu.md`).

**5. Slow machines, benched** (`530a3d8`, 80 machines, stopped after 110 s). Sound for 20 s, then a slow slide. Every node
applies every vote on one goroutine, and the slowest machines were saturated, and fell up to 70 blocks behind. Their validators
missed deadlines and were benched, five to a machine. At about 35 benched a committee of five can no longer pass, so every
ballot doubled, which made more machines slow. It ended with 102 benched. Fixes:

- A validator that lags is *absent*, not benched, so no bar moves.
- Only those who judge a question work out its prompt and sources. `BenchmarkHallAtPeak` (now `BenchmarkReplicaAtPeak`), one hall replaying ten seconds of a
  full-size log, fell from 0.25 to 0.21 core, and from 2.7 to 1.5 million allocations. What is left is mostly cache misses.
- The rest of `node-cpu.md` landed, and we used 100 machines, which is the 2 cores a validator that the target allows.

The next run (`c24e178`) met every limit, with a p99 of 20.7 s. Those changes went in together, so we cannot say how much
each gave, nor whether 80 machines would now do.

**6. What is left.** Before the story a step on the log takes 0.22 s and the p99 of each second's questions is 18 to 19 s. During
it a step takes 0.45 s, as a block takes about 90 ms to apply and records miss the next one, and that p99 is 22 to 23 s.
Little of this is ordering. On a busy contract there is always an appeal ahead, which holds it for 2.5 s of window, 3 s of
hearing and 5 s more of window, and that comes on top of 4 s to be accepted. Forty validators, with half the step, give 16.4 s.

**7. Losing a tenth at the peak** (solved in step 10). The first try (`c24e178`) was stopped before its report, so we have only its
metrics. The killed were down for 20 s, but took up to a minute more to catch up, since applying is already 40% of a core. With
55 absent the models' queues reached 4.4 s, past the point of refusing. In sim, doubling that limit was enough
(`appeals-and-overload.md`), and we believed it.

On the slower machines of step 9 it was not (`a39130a`). The extra seats were also extra votes for every node to apply, which sim
does not charge for. More machines fell behind, 106 validators were absent at once, and by 115 s a third were benched and a step
took over 4 s. Open seats went from 185,000 to 4.7 million. The network refused 24% of the questions, ended every one that it
had acknowledged, and recovered by itself, but the last of the killed caught up over three minutes after it restarted.

The loop is that absence calls seats, seats cost CPU, and short CPU makes absence. What we would try: a budget for open seats in the
hall, past which ballots wait and do not climb; no benching while the whole network is slow; and a restart that fetches a snapshot
when replaying would be slower. A longer queue before refusing may have made this worse, and should be measured again.

**8. Distance** (`c24e178`, 80 ms between all machines). Blocks take 0.9 s and a step 1.9 s, as each of consensus's three
phases crosses several hops of gossip. That is where votes inside the committee (`votes-on-the-log.md`) would start to pay.

**9. Seats, on slower machines** (`aaf90a5`). A second set of 100 machines was slower, with 13 to 21 validators absent in the story
where the first had 9 to 13. The p99 was 22.2 s, but at 20.2 seats a question the run passed its limit of 20, so it did not
count. Giving each validator 3 threads instead of 6, which had saved CPU on a small network, was worse: 24.0 s and 21.8 seats.

One absent seat in five doubles a committee, so committees now draw the absent last, with the bars of a bench. In sim with 4.5%
paused that saved only 0.3 of 16.9 seats at first: the slightly higher bars tipped every split from the rung of 191 to everyone.
With that threshold moved it saved 1.15. Sizing ballots with caution only where others wait saved 0.3 more, for 0.1 s.

**10. Lateness taken for lying.** Once sim charged for applying votes, it showed step 7's collapse in a minute on one machine. The
cause was not the one that we had planned to fix: a late reveal was counted as withheld, which widened every open ballot. See
[losing-a-tenth](losing-a-tenth.md), and [catching-up](catching-up.md) for the restarts.

**11. The path of a block.** Checking signatures, combining seals, encoding and storing all stood between a block's decision and its
duties. They now happen while it is voted on, or afterwards, and a validator answers each block with one batch
([node-cpu](node-cpu.md)). In the story a step fell from 0.45 to 0.29 s, and batches from 3,700 to 1,400 a second.

**12. Two tails that add.** Step 6 blamed appeals. Traces showed that most of the slowest were of the one kind whose answers a model
compares ([busy-contracts](busy-contracts.md)). Steps 10 to 12 went in together, and the first run after them (`7efd32b`, seed 1101)
gave a p99 of 17.3 s at 16.6 seats. With a tenth of the machines losing power it gave 22.9 s, and refused nothing.

**13. What is left now.** The slowest 1% are mostly waiting out rules of the scenario: their own window, and behind an appeal with
its two windows. Forty validators, with half the step, are about 2 s quicker, so that is all that a faster log could give. The next
real gain would be a step fewer: members could commit to their own readings while the leader proposes, where the hall can compare
answers itself. It would save a step in every committee, which is 0.3 s here and 2 s between continents. It is not built.

For CPU, about 120 ms a block is spent whatever the load, and the largest part is consensus checking votes one at a time. A slower pace
would save some and lengthen every step, so we left it. The log's bytes were never the bottleneck; [log-bytes](log-bytes.md) has their floor.

**14. Distance again: not solved** (`317a3cd`, 80 ms, busy hosts). The p99 was 62.4 s, where step 8 had 41.4 s. We could not afford to run the old
code on the same machines, so we do not know how much is theirs. Until the story a step took one block, 0.9 s, which is half of step 8's. Once
applying a block took about 200 ms, a step took two blocks; blocks grew, took 500 to 700 ms to apply, and a step reached 3.7 s. Our guess is that
the answers to one block then miss the next proposal, whose wait for them is fixed at 100 ms. Letting that wait follow the time that votes take
gained only 3% on a rig, where old and new code were equally quick ([distance](distance.md)).
