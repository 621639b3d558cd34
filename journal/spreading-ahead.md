# A block's bytes travel ahead of it

## The problem

Among 400 real validators a block took 0.13 s, and 0.38 s more for each megabyte ([closing the loop](closing-the-loop.md)). Its stages ran in series.
The hall applied the last block, the proposer waited for the responses, and only then did any byte begin to spread. Spreading and voting were 0.15 s of that slope, and the hall was the rest.

**The rigs.** `TestLoopFigures` runs real logs in virtual time, with the peak's 2.5 MB a second, on uplinks of 14 MB a second. Halls are sleeps, of 55 ms a megabyte unless a table says otherwise.
Processors cost nothing there, so it flatters any design that uses more of them. `BenchmarkLoop` is the same on the real clock, with a fifth of the bytes.
The step runs from a block's date to that of the block with the response. A hearing waits for its slowest seats, so we also give the slowest step of five validators.

## Streams

The proposer of the next height already receives every batch. It now passes them on at once, as a stream of signed chunks of 48 kB. Its proposal comes with an outline of a few kilobytes, which names spans of the stream.
A node joins those spans, checks the result against the hash in the proposal, and gives consensus ordinary parts. So CometBFT is unmodified, and the proposer chooses its entries just as before.

Each row is one run, with the stream as the only change.

| | block, s | step, s | gain |
|---|---|---|---|
| 21 logs in one place | 0.32 to 0.20 | 0.41 to 0.25 | 0.61 to 0.38 |
| 42 logs in one place | 0.36 to 0.24 | 0.46 to 0.30 | 0.63 to 0.39 |
| 21 logs in three regions | 1.36 to 0.63 | 1.72 to 0.85 | 0.76 to 0.36 |

We had expected a gain only from bytes that are no response to the last block. But these runs sent one batch for each block, so nearly all were responses. Those arrive over the whole wait, and the first of them spread while the last are awaited.

The rig's uplinks make a megabyte dearer than it is among [real validators](#what-400-real-validators-showed), so take its ratios for the most that streams can gain.

| choice | why |
|---|---|
| The outline names spans of bytes, and not entries by their hashes. | A span takes about 6 bytes, and a hash 32. The proposal's own hash already checks the whole. The last commit, which is 40 kB among 400, travels ahead in the same way. |
| A node joins a lane once, and chunks are then pushed. | To offer and pull each chunk, as parts are, would multiply the packets. |
| There are six lanes. | Three took 13 offers a block for each node, against 26, but a block took 0.27 s against 0.24. |
| Each offer of a lane bears the proposer's signature. | Otherwise one liar could offer every lane before the proposer did, and be the root of all. |
| A node passes on nothing for the next height until it has this height's block. | Our first version did. A liar could then fill every link with 8 MB, and make the honest proposer before it time out. |
| Nor does it pass on chunks that no block can use. | Or a liar could keep its junk back until the round after its own. |
| Networks of up to seven have no streams, and nor has the block after a small one. | Such a block takes one hop, or one packet. |

**What failed: falling back to the parts.** At first a node whose chunks had stalled pulled the block's parts, and in the end pulled them from all its peers. That was little code, and it fed on itself.
With stripes, such a node lacks a few parts. With a stream it lacks all of them, so it asked for up to ten whole copies, on links that were slow for having too much to carry.
In three regions, three of seven runs had storms of that kind, with blocks of 0.80 to 1.05 s where the others had 0.57 to 0.63. A second cause was a proposer that got the last block too late to vote on it, and so never began a stream.
A node now asks for just the missing chunks, and a stream also begins when a block is decided. The next four runs had blocks of 0.63 to 0.67 s, and almost no parts.

## A second batch

Commitments and requests are about seven tenths of the bytes, and need not wait for the response. But each batch costs every node a signature and some bookkeeping, which we put at 40 µs.
A byte that goes ahead saves 0.03 to 0.09 µs of the block's path. So a validator sends a second batch only once a kilobyte is ready, between the last votes and its response.
That is seldom while blocks are short, and nearly always when they are long, so it lowers the slope more than the step.

In three regions the step went from 0.85 to 0.73 s, in one run each, though like runs there differ by nearly as much. In one place, 21 logs almost never had a kilobyte, and nothing changed.
Among 400 real validators, the first version sent nearly two batches a block. It took commitments for half as large again as they had just become, and now weighs them as they are packed.

## When a proposer waits

We built three rules. These are steps in seconds, one run each. The hall's share of the time is about 2.5 times its seconds for a megabyte.

| applying a megabyte takes | 55 ms | 100 ms | 135 ms | 170 ms | 250 ms |
|---|---|---|---|---|---|
| **real clock, before streams:** always wait | 0.34 | 0.40 | 0.46 | 0.65 | 1.30 |
| never wait | 0.49 | 0.47 | 0.46 | 0.53 | 0.53 |
| wait while the hall is light | 0.34 | 0.39 | 0.47 | 0.59 | 0.61 |
| **virtual time, with streams:** always wait | 0.24 | 0.28 | 0.32 | 0.41 | 0.69 |
| never wait | 0.27 | 0.29 | 0.29 | 0.29 | 0.31 |
| wait while the hall is light | 0.24 | 0.28 | 0.32 | 0.34 | 0.34 |
| **the same in three regions:** always wait | 0.82 | | 1.15 | | 1.71 |
| never wait | 0.94 | | 0.96 | | 1.08 |
| wait while the hall is light | 0.91 | | 1.16 | | 1.21 |

The runs in regions still had the storms above, so their two figures at 55 ms differ by chance alone.

We kept the third rule. A proposer stops waiting once its own hall has taken two fifths of the last few seconds, and resumes below three tenths. That share is the same whether or not proposers wait, so the switch does not flap.
The rules cross at a share of 0.27 where processors are free, and of 0.34 on the real clock. We set the switch higher than either, because not waiting makes more blocks, and 400 real validators are short of processors.
They had preferred waiting even at larger shares ([short blocks](short-blocks.md#the-rule-that-we-kept)). So this is a fuse.

The simulator shows what the fuse gains and what it costs. Each cell is one run of `peak` among 100, with the p99 of the questions that were acknowledged. With today's hall the fuse never blows there.

| the hall costs | always wait | wait while the hall is light |
|---|---|---|
| 1.6 times today's | 22 s | 18 s |
| 2.1 times | 41 s, and 0.1% refused | 41 s, and 2.5% refused |

So past twice today's cost, the fuse keeps the step short and more questions are refused. More validators then count as late, which may be the cause; we did not look further.

**A grace for the rest.** Three in five are two regions of three, so the third region's responses missed every block. A proposer now waits on for nine in ten, for at most a share of the time that votes take.
That does not grow with the hall's work, which is what sank the old wait for nine in ten. Each cell is three runs.

| grace | block, s | step, s | slowest of five, s |
|---|---|---|---|
| one place: none | 0.19 | 0.26 | 0.36 |
| a sixth of the votes' time | 0.21 | 0.24 | 0.31 to 0.32 |
| **a third** | 0.21 to 0.22 | 0.23 | 0.29 |
| three regions: none | 0.57 to 0.59 | 0.80 to 0.82 | 1.07 to 1.11 |
| a sixth | 0.56 to 0.69 | 0.69 to 0.84 | 0.95 to 1.16 |
| **a third** | 0.57 to 0.65 | 0.66 to 0.71 | 0.86 to 0.95 |

Blocks are up to a tenth longer, which also spares a tenth of their fixed cost. Liars who respond late can make every proposer use all of its grace, and no more.

## A proposer that has stopped

In `peak`, one validator in fifty is paused for 5 s. A proposer is asked four turns ahead whether it is there, and most are caught so. One that stopped later cost the whole timeout.
Among 400 that is 0.8 s for the longest gathering, twice the time for votes, and an allowance for the slowest recent block: over 1 s at best, and 2 to 5 s in an overloaded run.
So did one that had just been resumed, since it answers at once but cannot propose until it has caught up.

A node now asks again when a first proposal is overdue, and at once if the stream that it expects has not begun. It stops waiting unless the proposer answers from the present height, within 0.1 s and twice the time for votes.
By that arithmetic, such a turn costs 0.35 to 0.5 s where votes take 0.12 s. Tests in virtual time hold it under the longest gathering. We have not measured it by itself among 400.

We rejected two quicker rules. To take a missing stream for a dead proposer would let faulty relays cost an honest one its turn. To drop the allowance for slow blocks would fail every first round in a network of slow disks.

## Where a block's time goes now

These are the finished log, with and without its streams, in three runs each by turns. Each cell has the best run and the worst, in milliseconds.

| 21 logs | one place, without | with | three regions, without | with |
|---|---|---|---|---|
| until the proposal comes | 99 to 103 | 83 to 88 | 408 to 434 | 296 to 300 |
| its bytes | 133 to 139 | 44 to 46 | 543 to 637 | 84 to 91 |
| prevotes | 50 to 51 | 36 to 38 | 388 to 475 | 157 to 169 |
| precommits | 30 to 31 | 28 to 30 | 126 to 134 | 117 to 119 |
| **a block** | 316 to 324 | **194 to 200** | 1,538 to 1,667 | **667** |
| **the step** | 345 to 350 | **211 to 214** | 1,782 to 2,234 | **761 to 774** |
| the gain | 0.59 to 0.61 | 0.34 to 0.39 | 0.73 to 0.77 | 0.42 |

The same logs take 0.125 s over an empty block in one place, and 0.385 s in three regions, which is nearly all distance. Of the 0.28 s that the load adds in regions, 0.09 is the hall, and the rest is bytes on the rig's narrow uplinks.

## What 400 real validators showed

One run of `peak` had streams, the second batch, the grace and the fuse. It also had a cheaper hall, cheaper votes and better machines than the run before streams, so only the row for the bytes says much about streams.
Each cell is seconds, and more seconds for a megabyte.

| | rules 4 | now |
|---|---|---|
| until the proposal comes | 0.06, and 1.1 times the hall's time | 0.03 + 0.19, of which the hall takes 0.18 |
| its bytes | 0.04 + 0.084 | 0.01 + 0.032 |
| prevotes | 0.05 + 0.034 | 0.01 + 0.051 |
| precommits | 0.05 + 0.030 | 0.02 + 0.039 |

The median node rebuilt 95 blocks in 100 from streams. The step was 0.33 s, and the p99 21 s. **The gain was still 0.73, against an aim of 0.5.** A block's fixed time fell by more than its slope did.
Half of that slope is now the hall, and a quarter is votes that take longer on a busy machine. No run in three regions had been made when this was written.

**A fault that the rigs had missed.** In the story, some proposers' halls passed the fuse and some did not, and a trace showed a proposal that came after a full gathering.
A proposer expected responses from those who had one in the last block. But a block whose proposer did not wait holds only the stragglers', so the next proposer waited for the very last of those.
It now expects all who kept up in the last three blocks. The rigs' readers count all validators, and so never had the fault. The mend has a test, and was made after that run.

The next run had the mend, but its hosts stole twice as much time. Its step was 0.51 s, its gain 0.68 and its p99 27 s, so it does not show what the mend gains. Proposers stopped waiting for much of its story.

**The simulator.** `--loop real` has costs that were fitted to that run, and `--loop rules4` the old ones. At 100 validators the first gives a p99 of 18 s, a step of 0.37 s and a gain of 0.60, so it is still too hopeful.
For three regions it gives 28 s and a step of 1.1 s, which misses the aim of 0.8 s that the rig of real logs meets.

## Not built

**Checking a stream's signatures ahead.** Among 400, checking a block of 0.7 MB took 0.02 to 0.03 s, and its votes took 0.1 s. So the check already ends before the decision, though it may slow the votes a little.
To move it earlier would put it beside the hall, which is on the path, and would check signatures in small groups, where each costs twice as much. That is reasoned, and was not tried.

**Streams for later rounds.** A round that follows a dead proposer's sends its block in parts. That was about one block in twenty-five among 400.
