# The peak on 400 real validators, after the rewrite

**The questions, written before the first run.** One machine shows what a question and a block cost one node. It cannot show these:

1. How long does a block of about 1 MB take among 400, now that it is striped and its votes are checked in groups? A rig of emulated peers was wrong about this before.
2. Do the hall, the log and the desk together fit in a validator's two cores at 2,500 questions a second, on the slowest machines too? If not, which is largest?
3. What pace do real validators state, and what share of it can they keep up?

**The smallest cluster** is the target's own: 400 validators on 100 machines of 8 cores. The log's cost grows with the validators, and 200 have passed before where 400 failed.

Each machine ran four validators, and its share of the world and the load. Traffic went through tunnels that took nearly a core of each machine, and the machines differ in speed by up to twice.

## The first run collapsed

Seed 81101. The new hall, segments, striped blocks and the budget of seats were all in.

| seconds | asked a second | final a second | seats a question | block, s | block, MB | applying it, s | drawn last |
|---|---|---|---|---|---|---|---|
| 5 to 10 | 2,006 | 17 | 16 | 0.34 | 0.45 | 0.09 | 8 |
| 15 to 20 | 2,022 | 1,148 | 25 | 0.52 | 0.93 | 0.27 | 31 |
| 25 to 30 | 1,981 | 1,217 | 37 | 0.66 | 1.48 | 0.51 | 54 |
| 45 to 50 | 2,507 | 623 | 184 | 1.00 | 2.49 | 1.05 | 93 |
| 150 to 155 | 0 | 379 | | 0.40 | 0.41 | 0.35 | 133 |

It refused 61% of the questions, and 1,819 that it had acknowledged had not been seen to end two minutes after the last arrival. No answer was wrong, no cheater was paid, and nothing was paid twice. A validator reached 3.5 GB.

**Our wrong guesses.**

- **CPU time is not the hall's pace.** Deciding took 144 µs of CPU a question, but two to three times as long by the clock. A machine's four validators do the same work at the same moment, and 20 to 40 threads were waiting for its 8 cores.
- **A drill on an idle node overstated that pace.** It said 128,000 seats a second, and nodes fell behind at 35,000. So the budget never bit.
- **Striping did not move the slope.** A block still took 0.22 s, and 0.30 s more for each megabyte.
- **A heap that grows is dear on a virtual machine.** Code that first touches fresh memory took about a seventh of the CPU. Then the collector took a fifth, at its limit.
- **Late seats were still replaced,** and a fifth of the honest validators were benched for being slow.
- **A late appeal read its question's whole record from disk,** on the serial path. That was a sixth of deciding, once appeals came late.

## The second run

**Its question.** Proposers now wait for the batches, the heap is steady, votes and requests are read while their block is voted on, late seats are waited for, and the stated pace follows real load.
Each gains on one machine or in sim. Do they hold the peak together, on machines that are short of cores? And do fewer threads for each validator help there?

Seed 81102, three times on one set of machines. It no longer collapsed, but it did not hold. The middle columns are of one machine, which had a hundredth of the load.

| threads for each validator | ended by second 50 | applying, in the first 30 s | refused |
|---|---|---|---|
| six | 579 of 1,100 | 15.4 s | 32%, from second 50 |
| three | 621 | 8.5 s | stopped at second 50 |
| three, and deciding on its own thread at a higher priority | 623 | 8.3 s | 26%, from second 65 |

We kept three threads in `bench`. That is one run each, and the host took up to a quarter of that machine's cores during the first, so the gain is not certain. The priority gained nothing in questions ended, and needs a privilege. It was dropped.

**Copies of appeals were half of the largest blocks.** We found that by decoding real blocks, and no simulation had shown it. One block had 10,984 appeals, of which nearly all were on the log already.
A client believes a refusal from 134 nodes, and each of them carried its own copy of a late appeal. A slow log makes appeals late, so this fed itself. Clients also sent every question twice once a receipt took over 3 s.
Now a node carries no appeal whose refusal is final, and answers a repeated one with its first receipt. The Go client waits longer while all receipts are slow. The other two SDKs do not yet.

**One node ran out of files and stopped, and others grew to 6.6 GB.** Those are V50 and V51, in [the list of bugs](bugs/README.md).

**Our mistake.** We collected these runs before four machines, and then one, had written their parts. With questions missing, the checker sees gaps in positions, and policies that seem underpaid.
A perfect payer with as many parts hidden scores about the same. But these two runs cannot show that order and payments were right.

## The third run

**Its question.** Copies of requests no longer fill the blocks, and a paused proposer is passed over sooner. Does the peak hold now? If not, does it without spare seats, which in sim saves a tenth of the seats but slows the story?

Commit `492c34dd`, on another set of machines. **The peak does not hold, either way.** Both tries, on seed 81103, began to refuse at about second 65, and were stopped soon after 75.
By then one machine had seen 964 of its 1,732 questions end, and 962 with no spare seats past three fifths of the budget and more grace in the roll call (`a818d8b4`). So spare seats stay.
In sim, on two seeds, that change had saved 1.7 to 2.0 seats a question, and added 0.3 to 4.9 s to the story's p99.

Two more runs asked what it does hold, and whether it stays up. Every part was collected. Neither had a violation, a wrong answer, a cheater paid, or a payment too many or too small.

| | refused | p99 of the acknowledged | seats | pages | cores | most memory |
|---|---|---|---|---|---|---|
| [`peak` at three quarters](reports/peak-400-rate-1500-seed-81104.json): 1,500 a second, and 1,875 in the story | 0 | 32.9 s | 20.5 | 49.7 | 1.04 | 2.3 GB |
| [`surge`](reports/surge-400-seed-81105.json) | 41% | 76 s | 22.4 | 52.7 | 1.12 | 2.7 GB |

Asked for 6,000 a second, it ended 1,651. It had recovered by second 120: questions sent after that had a p99 of 21 s.

## What gave way then

- **A block waits for the hall.** It takes about 0.3 s, plus the time that the slower validators need to apply the one before. So the interval grows with load long before any core is full: 0.32 s at 1,500 a second, and 0.6 s in the story.
- **Past about 0.4 s of applying, a step takes two blocks.** The proposer stops waiting, blocks alternate between 2.3 and 0.8 MB, and a step goes from 0.6 to 1.4 s. Both full-rate tries turned there.
- **Slow machines still count as absent.** About 8 validators are paused at a time, but 50 to 70 were drawn last in the story. That raises the bars, and a question went from 16 seats to 23. They were still drawn last half a minute after it.
- **The hall's serial time is still three times its budget,** and [its profile is flat](flat-kernel.md). Questions, contracts and answers are not yet rows.

We would next take the hall off a block's path, or halve its time, and let a validator that is a block or two late stay in the draw.

## The fourth run

**Its question.** A block is now applied while the next is voted on, votes reach everyone as one tally, deciding takes about half as long, and clients have the SDK's defaults.
How long are a block and a step among 400 now, and does the peak hold? If not, what gives way next?

Commit `1f4b7d96`, seed 91101. **It did not hold.** It refused 3.7% from second 75, and the p99 of the rest was 63 s. There was no violation or wrong payment.

| seconds | p99 | seats | block, s | step, s | applying, s | drawn last | cores | the middle machine is busy |
|---|---|---|---|---|---|---|---|---|
| 20 to 25 | 31 | 16 | 0.32 | 0.59 | 0.12 | 21 | 1.08 | 73% |
| 60 to 65 | 71 | 18 | 0.56 | 1.09 | 0.39 | 72 | 1.31 | 87% |

- **We had blamed a block's path, and now it was plain processor time.** Moving the hall's work to other threads gains nothing on a full machine. Deciding and rehearsing took half of a node, at 250 µs a question.
- **Short blocks are dear.** An empty one cost a validator 0.13 s of a core, with its share of the tunnels.
- **Slowness fed itself.** With 46,000 questions open, the collector and allocation took a fifth of a node.
- The desk synced 53 files a second, and 34 honest validators were benched for being late.

## The fifth run

**Its question.** Which rule for waiting between blocks costs the least, and gives the shortest step, on machines that are short of cores? How much do threads, a profile-guided build and the kind of disk matter?
Each is tried for 44 s on the same machines. Does the peak hold with the best?

Then, on the same machines: does `catastrophe` keep its limits where a validator has only two cores, and 400 must seal each result?

The trials had the story from second 10, and are read from second 20 to 44. Each is one run, on seed 91102, in this order. Figures are of the middle machine.

| | block, s | step, s | applying, s | late validators | cores | busy |
|---|---|---|---|---|---|---|
| wait up to 0.4 s for three quarters, unless applying is slow | 0.41 | 0.59 | 0.17 | 17 | 1.17 | 75% |
| never wait, so that a step is two blocks | 0.31 | 0.62 | 0.17 | 26 | 1.28 | 80% |
| **always wait, up to 0.7 s, for three fifths** | 0.40 | 0.57 | 0.14 | 12 | 1.14 | 72% |
| the first, with six threads and not three | 0.43 | 0.62 | 0.18 | 23 | 1.18 | 75% |
| the first, built with the fourth run's profile | 0.45 | 0.62 | 0.18 | 14 | 1.22 | 76% |

So taking the hall off a block's path, which the third run had seemed to call for, was a wrong guess. The profile-guided build gained nothing, and allocated two thirds more.
From here on the validators' data lay on each machine's plain disk. Before, it was on a loop device, where a sync takes about three times as many operations. We did not try the two side by side, so some of the gain over the fourth run may be that.

With the third rule, [the whole peak](reports/peak-400-seed-91103.json) was **held for the first time**: none refused, and a p99 of 31.7 s.

[The catastrophe](reports/catastrophe-400-seed-91104.json) paid all 251,873 policies and no other, but the last after **94.7 s**. Eighteen payers had everything by 80 s, and the blocks were quiet again by 85.
The largest payer then had a quarter still to receive, and its one stream gave it about 2,300 a second.

**That run reports 143 violations of promise 3, which the lab caused.** Three machines heard of the start 0.4 to 3.2 s late, and counted their times from then. With their times moved by just those delays, the same record has none.
A late machine now keeps the agreed zero.

## The sixth run

**Its questions.** Does the rule as it was landed hold the peak too, on other machines and another seed? Do `surge` and `loss` keep their limits, as they do in sim?

Commit `b69aac52`. [The peak](reports/peak-400-seed-91105.json) held again, with a p99 of 30.6 s, and 19.9 s for its first half minute. It misses three limits, each by under 5%.

**We stopped `surge` while its machines were still checking their records,** so it has no report, and its answers are unchecked. By their counters, on seed 91106, it refused 26% and ended all that it had acknowledged.
It ended only 1,308 a second from second 35 to 60, fewer than before, and then 2,318 and 2,783 in the next two half minutes. So it now lets in far too many at first: 120,000 were acknowledged and open at second 60. `loss` was not run.

## What gives way now

- **The story takes the machines to four fifths busy, and a step then grows from 0.35 s to 0.9.** The open questions double meanwhile, each costs more for it, and the step is slow to come back.
- **A step is 1.35 blocks,** since the slower two fifths of the responses miss the next one. An acknowledgement takes 2.8 s.
- **The profile is flat.** In sim a step of 0.5 s gives a p99 of 18.7 s. To keep it that short, a question must cost much less in all, on whatever thread. Hearings, questions and answers are still ordinary Go values, with a hundred allocations a question.
