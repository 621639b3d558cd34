# Seals travel beside the log, and are served once their block lasts

**Problem.** A seal exists as soon as the next proposer has over half of the shares. Nodes learned of it only when that proposer's block had been spread, voted on
twice, applied and stored. Every receipt, every result and the first call of every hearing waited for that. Among 400 real validators, 1.7 of a receipt's 4.5 blocks were its seal.

**Choice.** Whoever combines a seal floods it at once (`order/gossip_beside.go`). The hall and the store still take seals from the log alone, so all nodes draw in the same block, and blame the same
false shares. Two things use the flooded one: seats begin to read on it (`steering/early.go`), and readers get proofs from it (`replica/early.go`).

## When a proof may be served

We first meant to serve a proof as soon as its seal arrived. That breaks "final is final". A seal shows that over half of the validators have applied its block. A recovery counts on a third of the
disks, so all of that half may be lost, and the block given up. The old way was safe for a reason that nobody had written down: the block that carried the seal had the votes of over two thirds, and each of them had the sealed block on its disk.
`Frontier`, by which a node hears of revocations without a block, rests on the same fact.

| what would show that two thirds hold the block | why not |
|---|---|
| the sum of two thirds of the shares | any 201 shares of 400 give all the others by interpolation, so it shows no more than the seal |
| the signatures of two thirds of the batches | 17 kB in each flood, and 267 more signatures for each node to check |
| a threshold of two thirds | a third who withhold their shares, and one honest node that is down, would stop all seals |
| a recovery that keeps locked blocks | the batches in such a block are signed for the old history, so its results would differ |
| **two thirds of the prevotes for the next block** | chosen. They exist already, and a node has them when it locks |

So a proof saves the precommits, the write of the next block, and the time to apply and keep that. It also saves a whole block whenever the proposer has not waited for the shares.
Draws need no such care, since a seat that has read in vain has lost only a reading.

The upgrade's test of a quiet stop assumes that the shares of every served seal are on the log. That holds for the formats that it reads. An upgrade from format 7 must ask that the network was closed.

## What a forged seal costs

The flood carries the root with the signature, so any node can check it before it has applied the block, and a false one is junk by anyone's reckoning. Its sender is banned for a minute.
Without the root, a slow node would have held the flood up, and a node whose state had diverged would have banned all its peers. A node checks one true seal for each height. That check also serves for the same seal
in the next block, so the flood adds no pairing. A true seal of another root, as from a history that a recovery gave up, is passed on and not used.

The key is the same in every epoch, so a change of validators needs no rule here.

## What it gains

In `sim`, on a quarter of the peak among 100 with a step of 0.6 s (seed 12, one run each), the early start takes the median wait from 11.22 s to 11.03 s, and the p99 from 19.61 s to 19.42 s.
Fetches rise by 1.4%, and pages and seats do not change. The simulator gives proofs no gain, since it never charged them the time to apply the next block.

### On real processes

Ten validators on four cores took 30 questions a second for 15 s. One build could switch each change on, and the four settings ran by turns, three times. Figures are medians, in blocks of the same run.
A proof's time runs from the date of the block that ended the question, and so includes the votes on that block. Blocks took 0.11 to 0.12 s, but for the first two runs, which the machine's other work slowed to 0.19 s.

| | from a request to its receipt | from a result to its proof | the same two among 24, one run each |
|---|---|---|---|
| before | 3.99, 3.42, 3.55 | 2.88, 2.47, 2.27 | 3.15, 2.38 |
| with the flood | 3.98, 3.24, 3.49 | 2.04, 2.22, 2.14 | 3.58, 1.70 |
| and [a question drawn by its own block](drawn-before-dated.md) | 2.55, 2.58, 2.41 | 2.19, 2.19, 2.16 | 2.49, 2.33 |
| and no second nonce, as below | 2.59, 2.53, 2.56 | 1.11, 1.11, 1.12 | 2.33, 1.26 |

So the flood by itself gives proofs only one to three tenths of a block here, and receipts less. Most of so small a network's block is its pace, and little is voting and applying. It should give more among 400, where we have not measured it alone.
Nearly every seal came ahead of its block. When three of the ten forged every seal, their peers banned them, and no promise was broken.

Looking at a block's draws costs a node about 2.5 µs a question among 400, reckoned from a profile of `sim`.

## The nonce that we had not counted

We then looked for whatever else lay between a result and its proof, and found a whole trip through the log. A read with `wait=final` syncs as it begins, in case it must show an open question.
That marked its reply as one that shows what no seal covers, and so the reply waited for a second nonce even when it was a sealed result. The simulator had no such wait, and so had never shown it.
Removing it gained more than the flood did. `TestAResultThatWasWaitedForIsServedWithoutAnotherNonce` holds that.

An SDK with its default settings still asks over a third of the nodes for a result, since a recovery may have given it up. The lab's clients do not, so that is in none of these figures.
