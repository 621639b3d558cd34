# A cheaper log: votes in groups, blocks in stripes, and one write

**Problem.** Among 400 real validators the log took half a core of each. A block took 0.2 s plus 0.33 s for each megabyte, and the log never carried over 2.3 MB a second.
The peak needs about 3, in blocks of 0.35 s. The budget was 0.6 of 10c770f6's CPU for a block, and half of its allocation and sleeps. CometBFT's consensus had to stay unmodified.

**Two rigs,** since neither shows all. Both are benchmarks in `internal/order`.

- `BenchmarkCrowd` runs one real log, on a real disk, among 399 emulated peers. It shows CPU, but sets the pace itself.
- `BenchmarkUplinks` runs 40 real logs that can each send only so much. It shows how a block spreads, which loopback hides.

All figures are from one shared machine of 32 cores, at a load of 50 to 100. The builds ran side by side, so compare within a column.

## What each change gained

A block of 1.4 MB among 400. Each row adds to those above it.

| | CPU ms, runs 1 and 2 | runs 3 and 4 | allocated, MB | written to disk, MB |
|---|---|---|---|---|
| before | 206, 180 | 149, 147 | 28.5 | 4.7 |
| votes checked in groups, and packed | 191, failed | | 31.7 | |
| no goroutine for events or statistics; a part in one write | 181, 158 | | 29.6 | |
| stripes | 185, 156 | | 29.3 | |
| entries decoded once | 172, 156 | | 21.6 | |
| one offer for an entry | 176, 148 | | 22.2 | |
| a rest of 11 ms, not 7; spare votes wait; late precommits are remembered | | 109, 98 | 19.5 | 4.7 |
| a large block written once | | 95, 93 | 14.8 | 1.56 |

The run that failed stalled in the rig, which then played only first rounds and now serves the decided block.

## Against the budget

10c770f6 and this code, side by side, in three pairs. Others were lost to a full disk.

| a block | 10c770f6 | now | worst ratio | budget |
|---|---|---|---|---|
| CPU, ms | 160, 160, 170 | 100, 98, 102 | **0.63** | 0.6 |
| allocated, MB | 26.9, 26.9, 27.4 | 14.4, 14.4, 14.3 | **0.54** | 0.5 |
| sleeps | 1,524, 1,466, 1,726 | 999, 939, 1,046 | **0.66** | 0.5 |
| bytes to disk for each of the block's | 3.3 | 1.1 | 0.33 | 0.42 |
| writes to sockets and files | 449, 446, 457 | 203, 199, 203 | 0.45 | |
| CPU among 1,000, with 4 MB, in one pair | 312 | 160 | 0.51 | 0.6 |

So the first three budgets are missed. Of what is still allocated, 4.4 MB is CometBFT's own joining and decoding of the block.

**The floor** is about 23 ms on a quiet machine, a seventh of the old cost, so we are about four times above it. By profile, what is left is: votes' signatures 21%, the last commit's 7%,
CometBFT's handling of votes 9%, of parts 7%, links 19%, the collector and the scheduler 12%, notes and disk 6%. No one piece is large. To go much further needs aggregated votes, which means changing consensus.

## The decisions

**Votes.** A sieve checks all peers' new votes together, and passes each validator's first on at once, without waiting for consensus. Consensus is lent keys that remember those checks, so it still asks about every vote,
and a miss only costs time. A packed vote takes 78 bytes, where it took about 190. Groups gained less than the halving that a tight loop shows, because a signature was only a quarter of a block's cost.

Votes beyond a majority wait. We first meant to drop them, but a peer that holds a double voter's other vote needs every honest one. So they wait only in a first round, for half a timeout, and never once this run has seen a forgery or a double vote.

**Stripes.** Each node already pulled one copy, and passed parts on as they came. The cost was at the top of the tree, where the proposer uploaded six copies. We weighed three ways to split that.

| | why not |
|---|---|
| trees worked out from the peer graph | one dead node cuts off its subtree |
| announce each part once it is here, and pull it | three trips for each hop, which doubles the time between regions |
| **announce a stripe once it is pulled** | chosen: it adds one hop in all, and goes round nodes that are dead or slow |

Only the last was built. Its price is that a node now depends on several paths, so a relay that promises and withholds delays more nodes. They wait an eighth of a timeout, and then pull only what they lack.

| ms a block among 40, in three runs by turns | 10c770f6 | now |
|---|---|---|
| 1 MB, uplinks of 10 MB/s | 948, 895, 851 | 519, 581, 535 |
| the same, 40 ms apart each way | 1,155, 1,539, 1,143 | 791, 913, 847 |
| 0.1 MB, uplinks of 100 MB/s, 40 ms apart | 594, 757, 556 | 548, 606, 613 |

In the first row a node sent 1.7 to 2.0 bytes for each of the block's, and now sends 1.1. Slow blocks had been pulled whole from every peer.

**One write.** Notes of 128 kB or more go into a plain file, and Pebble keeps only where the block lies in it. That takes two more syncs for a large block, of the file and its directory, and takes the block's bytes off the sync at the commit.
Keeping it all in Pebble would still have written each byte twice.

**Offers.** An entry goes to one proposer, and to the next as soon as a block is proposed without it. It still goes to two if it is urgent, if a round has failed, if the proposer has not answered, or if the node is far away.
A proposer is asked twice, before its turn, whether it is there, where it answered every member in each of four turns.

**Room.** CometBFT set aside 3.3 kB for each validator, which left 3.37 MB among 400. Its limit is now out of the way, and gossip and the proposer keep to ours.

**One batch a block** now holds at every size. It gains nothing among 400, which already did so. Ten validators under `wreckers` sent 1,621 batches in 104 s, against 18,272.

**Timeouts.** `wreckers` among 10 missed its limits before these changes as well as after, with a p99 of 240 s in one pair of runs and blocks of 0.8 s. The time for votes was learned from failed rounds too, which last as long as the timeouts, so each raised them.
It is now learned only from rounds that decide. The next run had a p99 of 26 s, against a limit of 45. A later one had 89 s, while the machine's load rose to 270 and the hall too took a hundred times as long. `TestADistantNodesAppealGetsPastCensors` timed out in those minutes too, under the race detector, and has not since. Two more runs had 24 and 28 s.
In three of the runs with wreckers, one of them on the old code, the first blocks took over 20 s. That was not looked into. Ten bare logs with two wreckers did not show the rise, in four runs each way.

## What 400 real validators showed

The first run had groups and stripes, and a rest of 7 ms. Its blocks still took 0.22 s plus 0.30 s a megabyte. **We had put that slope down to uploads, and were wrong.** Traces of two nodes, over 17 blocks of about 0.9 MB, gave:

| from the last commit | ms |
|---|---|
| until the proposal comes | 260 |
| its parts | 55 |
| decoding, checking and syncing | 30 |
| prevotes | 80 |
| precommits | 65 |

So bytes cost about 0.1 s a megabyte. The rest of the slope is load: large blocks come when the hall is slow, and a proposer waits for the responses to the last block. Those left 125 to 300 ms after the commit, and it waited until 200.
It thus paid for the wait and then left most of them out, so a step took two blocks.

**A proposer now waits while that pays.** Among 400 it may wait until 400 ms. It goes on once nine in ten have responded, or later seven, or as soon as they are plainly too slow. That makes blocks longer and steps shorter, so the budget of 0.35 s for a block now rests on the hall.

**Gossip made three fifths of a validator's writes to sockets,** 610 a second, and the machines pay for each packet. Demands came at some hundreds a second, between the waves of votes too. They now travel with whatever is sent next.

**The second run** had those changes, one write, and a rest of 11 ms. In one node's trace of five blocks, responses left after 200 to 330 ms, and four of the five caught the next block. Blocks took 630 to 760 ms, and gossip made 370 writes a second.
The two waves of votes took about 175 ms, against 145. We kept the longer rest, since processors were what ran short. With cores to spare, go back to 7 ms.
Checking demands took more than checking votes, 2.7% of the node. Several links could check the same one at once, so they now take turns. That change was not measured.

**Real blocks of a later run** held no entry twice. But one of 4.2 MB held 12,526 requests, of which 10,984 were appeals and 10,568 were repeats: every witness of a late appeal's refusal carried it again.
In ordinary blocks, two thirds to five sixths of the senders had answered the very last one. One round in 45 failed, and the one in the trace cost 1.4 s, because its proposer's silence was waited out.
A proposer is now also asked one turn ahead, and its silence tells after the time for votes, without that for gathering and spreading a block. That was not measured among 400.

## What did not pay

- **Lending our keys to the check of the last commit** should have saved 4%. It measured 0 to 2%, and added a seam where safety is decided, so it was taken out. It is in the history.
- **A larger buffer under TLS for reads** gained 0 to 4%, and 1% on a quieter machine.
- **Seals** take 7.2 ms to combine among 400, which is 0.02 core, and were left alone. Checking a seal that someone else has combined takes 0.7 ms, but every node must blame the same false shares, so each has to look at them.
