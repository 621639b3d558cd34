# The stages of a block among 400, and what shortened them

## The problem

In the story of `peak`, a block took 0.28 s in one place and 0.85 s in three regions, and the loop's gain was 0.7. The aims were steps of 0.2 s and 0.6 s, and a gain under 0.5.
The metrics gave each stage's mean at each node. They could not say which blocks were slow, or why.

So we built a validator that writes down the time of about twenty events in every block, and ran 400 of them. It is not part of the product. The machines' clocks agree to a few milliseconds, so the files can be joined.
Each figure from 400 below is of one run.

## Between regions, proposers no longer wait

A proposer waited for the responses to the last block, which had to be applied and then cross an ocean. That was half of a block's time, and all of its dependence on the halls.
Waiting saves a response one block. But most records on a slow question's path respond to no block: its request, its commitments and its appeal. A longer block only delays those.

`TestLoopFigures` now also gives the *trip*, from when such a record is ready to when it is applied. These are 21 logs in three regions, with halls that take 0.1 s a megabyte, in one run each.

| | block, s | step, s | slowest of five, s | trip, s | gain |
|---|---|---|---|---|---|
| proposers wait | 0.68 | 0.80 | 1.09 | 1.02 | 0.43 |
| they do not, and validators send again at the last call | 0.48 | 1.00 | 0.96 | 0.98 | 0.26 |
| and the two changes below | 0.46 | 0.98 | 0.93 | 0.97 | 0.23 |

So with halls that light it is a tie, and waiting loses as they get heavier. Real halls took 0.2 s a megabyte or more. Among 400, from second 30 to second 80, blocks went from 0.90 s to 0.58 s, the reported step from 1.18 s to 1.0 s, and the p99 from 42 s to 40 s.
The machines of the two runs differed, and the second was shorter.

- **A proposal goes a height early.** It had waited for each peer to say that it had reached the height, which is one more crossing. With the next change, the wait for a proposal in the rig fell from 0.116 s to 0.084 s.
- **The next proposer is a teller of the precommits.** Among 400 it now decides 3 to 9 ms before the middle node, in the middle block. We had hoped for 25. A tally spreads in only 15 ms, and its teller has 400 packets to read.

**What is left there.** With regions 80, 150 and 220 ms apart, two thirds need all three, and the three crossings of a block come to 0.27 s on average. A response takes two blocks, so **a step of 0.6 s is out of reach without waiting,** and with waiting it needs a hall that takes next to no time.

These are the means of the blocks that failed no round, around the start of the story. They are longer by its end, when the machines are full.

| from the proposal's making, in ms | one place | three regions |
|---|---|---|
| two thirds have the proposal | 15 | 100 |
| and all its chunks | 40 | 154 |
| and have prevoted | 54 | 173 |
| and have the prevotes' tally | 89 | 292 |
| and have precommitted | 111 | 312 |
| half have decided | 146 | 417 |
| the next proposer has begun | 177 | 430 |
| it has gathered, and made its block | 267 | 456 |

## Rounds that fail

In one place, one first round in twenty failed, and those heights took 8% more of the run than usual ones would have. We had guessed that paused proposers were the cause. They were the cheap part.

| the proposer | the height took | why |
|---|---|---|
| was known to be paused | 0.24 to 0.56 s | two waves of votes for nothing, and then a block in parts, among 400 flooded precommits |
| had only just stopped | 0.5 to 0.8 s | the same, after 0.3 s of asking |
| was on a slow machine, and came as the others gave up | 0.6 to 1.6 s | the prevotes split, so no teller had a majority. They were flooded, and then came a timeout that allows for gathering |
| was followed by another that had stopped | 1.1 to 1.8 s | a second round's proposer had its whole timeout |

- **Over a third of prevotes for nothing now make a tally, which ends a first round.** That removes the second wave, its flood, and all that a split cost. A node still casts both its votes. Our first draft left without a prevote, and those who missed the tally could then have waited for ever.
- **A second round's proposer is asked too.** In virtual time, two in a row that are catching up cost 0.84 s, against 1.64 s.
- **A stalled chunk is asked for sooner.** The wait was an eighth of a proposal's timeout, most of which is the allowance for gathering. It is now about 50 ms in one place, where it was 140.

These three have tests in virtual time. None has been measured by itself among 400.

## Reveals leave at the decision

Seats now learn from a decided block that they may reveal, without their halls. At first those reveals left with the response, and so still missed the next block wherever the hall was slow.
They now leave at once, and take along what would have gone in the leading batch, so that a validator would send two batches a block. Among 400 it was 2.4, counting appeals, where it had been 1.9. That costs about 2% of a validator, by arithmetic.
One whose last response was late probably sends a third at the first call. We left that, since its commitments might otherwise miss the block.
A proposer that does not wait for halls still gives the short grace, which is enough for those reveals.

The wait for halls is also bounded now, by 0.1 s more than the votes take. Before, a proposer with a quick hall waited up to 0.7 s for slower ones.

## Less processor time

| change | gain by itself | how it was measured |
|---|---|---|
| Consensus is handed a block that gossip has decoded in place. | 10.1 to 6.5 MB of garbage a block. CPU of 45.3, 40.8 and 39.9 ms became 40.0, 37.4 and 36.3. | `BenchmarkCrowd/400_1.4MB`, three pairs by turns, without AVX-512 |
| Only the first 80 of an appeal's draw work out its hearing ahead. | at most 1.2% of a validator | its share of the profile before |
| A node polls no members while its nonces come back, or while its hall lags. | about 100 answers a second from each node in regions | reckoned from the profile before |

## All of it among 400

These are two runs of `peak` in one place, on different machines. The later also had early reveals, a cheaper hall and other changes, so no row is the gain of this work alone. The first five rows are means over the story.

| | before | after | aim |
|---|---|---|---|
| a block, s | 0.33 | 0.27 | |
| the worst five seconds' mean block, s | 0.82 | 0.41 | |
| a batch, from sending to applying, s | 0.51 | 0.38 | |
| times a second that a node flooded votes | 0.14 | 0.03 | |
| failed rounds a second | 0.09 | 0.22 | |
| the step, s | 0.51 | 0.25 | 0.2 |
| the gain | 0.68 | 0.64 | under 0.5 |
| the p99, s | 26.8 | 24.1 | 17 |

The later run left only drafts of its parts, so its validators were not compared. Other runs before had 0.15 to 0.2 failed rounds a second. The step is timed by reveals, which no longer wait for halls, so it flatters what other records take.
**The gain is still too high in one place,** since proposers there still wait for halls that are light. We kept that because it makes fewer blocks, and processors are what is short.

## What lost, or was not built

- **The hall on threads of low priority,** with spare threads for the log. In alternating stretches of one run, 41 blocks were decided 129 ms after their making, and 46 others 146 ms after. But the former were also smaller, and the difference is within chance.
  A second try lost a whole run: its fixed pool of threads deadlocked on the first checkpoint, whose jobs start jobs. Our short rehearsal of it had reached no checkpoint.
- **Checking a proposer's offers in groups** took about a third off their signatures, in groups of 20, and makes each offer wait up to 2 ms. It was to be judged in that run, as were two roots for each lane, and asking for a chunk after only 15 ms. None is kept.
- **A block that holds only a digest.** It would save one more copy and two hashes, about 1.5% of a validator. But the bytes would need their own ways to be fetched, proposed again and replayed.
- **Choosing proposers among the last commit's signers** would pass over the slow for nothing. But a proposer chooses those signers, so liars could keep the turn among themselves.
- **A stream for second rounds,** and **leaving a round with no tally at all.** By the trace, each would save under 7 ms of the mean block.
- **Waiting in regions only for reveals that need no hall.** By arithmetic those would take 0.6 s in place of 0.9, and every other record 0.1 to 0.3 s longer.
- **Telling the reader that two thirds have prevoted its block,** so that seats could reveal a block sooner in regions. It was built and removed. A lying proposer can let such a block fail, and its friends could then copy the reveals.
- **Demanding an appeal only once a block lacks it** would save 1.9% of a validator. A censor could show that node its block last, and so gain a block.
- **Fewer batches.** In the story every validator has votes for every block, so its share adds only 48 bytes to a batch that it sends anyway.
