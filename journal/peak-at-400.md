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

## The third run

**Its question.** Copies of requests no longer fill the blocks, and a paused proposer is passed over sooner. Does the peak hold now? If not, does it without spare seats, which in sim saves a tenth of the seats but slows the story?
