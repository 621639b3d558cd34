# The simulator and the liars

## The problem

Tuning the protocol at 400 validators takes many runs, and a failure is only useful if it can be replayed. `peak` is
270,000 questions and over ten million model calls, and must fit in 3 minutes and 8 GB.

## What is real

The hall, one judge for each validator, the contracts, the world's facts, the checker and the report are the real code.
The log, the desk, the API and the SDK are simulated. One hall serves everyone, a page is a token that carries its facts,
and nothing is signed.

**Time moves a block at a time.** Blocks come every quarter to half of the delay, and a record takes at least half of it.
So nothing sent after one block can be in the next. That gives the parallelism: the validators run side by side, the hall
applies the next block meanwhile, and the checker takes the last. Every draw is a hash of what it is about, so the digest
and the history are the same on 1 core and on 7 (`TestOneSeedGivesOneRun`). One global event queue would have been simpler,
but was not built: the judges alone took 242 s of CPU in the first run of `peak`.

**A record's delay includes the wait for a block.** It aims at a uniform time from 0.5 to 1.5 delays, and takes the nearest
block in that span. The mean is within 2% of the delay.

## How close it is

40 validators, 15 questions a second for 25 s, all ten kinds of liar and a clock skew, ladder rules, one run each:

| | wait p50 / p99 | accepted p50 / p99 | seats | model calls |
|---|---|---|---|---|
| bench, on a busy machine | 8.5 / 17.8 s | 3.1 / 11.7 s | 19.5 | 49.6 |
| sim, `--log-delay 250ms` | 8.5 / 17.3 s | 3.0 / 12.0 s | 20.6 | 50.8 |

It leaves out CPU and bandwidth, the timeout that a dead proposer costs, and catching up: kill, wipe and rollback all give
a fresh judge one hello later. Judges time their work by a monotonic clock, so a skew reaches only block times and evidence.
Only bench can show that nodes agree, or that proofs and signatures hold.

## Where it flattered

A reading of sim and bench side by side, against the scenarios' README, found three things. The figures are from 100
validators and seed 5001. No `record_digest` changed.

- **A client that first saw an outcome when it was final filed no appeal,** where bench files a late one. It now counts as
  filed and late. On `peak`, `appeals_late_share` went from 0.0074 to 0.0078. With a window of 0 s, 8 of 111 appeals had been left
  out. Sending the appeal too would have moved every later draw, and so changed what each saved swarm scenario tests.
- **Calls to a model that was down were not counted,** though the world's server counts them. On `faults`,
  `model_calls_per_question` went from 47.8 to 56.0. Figures for outages in older pages of this journal are too low.
- **An answer was graded up to its last ballot's block time,** in bench too. If most clocks run ahead, so does that time, and
  an answer that only came true later passed as right. It is now held to the question's real end. No shared scenario skews so many.

The same reading found that bench gave an honest validator with a skewed clock the whole scenario, seed included. Only the
lab's wrapper read it, to find the skews. Now it is given just those.

## Liars

A liar sits between the hall and an honest judge, so the same code runs in sim and in a real node. What makes them strong:

- A lying leader lets its judge read, and swaps only the answer. Its evidence is real.
- They vote at once, and dissent with "the pages moved", which blames nobody and so costs the least standing.
- Contrarians propose a value just outside the tolerance, which families that lean that way endorse.
- Sleepers walk the ballot's real ladder over the seats that they can foresee, and in their test never lose a ballot.

`cheaters` under the plain rules, at 400 validators for 20 s, paid 290 of 2,568 fraudulent claims (11%).

## What failed

- **A fixed soft memory limit of 6 GiB.** Once the live heap passed it, a run did little but collect garbage. The limit now
  follows the live heap.
- **The guess that the simulator was leaking.** The heap doubled in four seconds because the protocol had collapsed: with
  models near capacity, seats missed deadlines, the hall's estimate of silence went from 1% to 85%, and every ballot
  called every validator. Most of the heap is the judges' libraries, so time and memory follow the seats called.
  If a run is suddenly slow, look at the protocol first.
- **Waiting only on the first submission.** A claim that was refused, and whose resend got in, was never seen to end. The
  checker rightly called that a broken promise.
