# Short blocks: the hall off their path, and votes by way of a teller

**Problem.** The peak's p99 is about 11 s plus twenty steps, so a step must take 0.4 s. Among 400 it took 0.6 s at three quarters of the peak, and 1.4 s past that.
One node's trace of six blocks of about 1.3 MB showed where the time went.

| from the last decision | ms |
|---|---|
| the hall | 190 to 340 |
| the root, the share, and the outbox waiting behind new fetches | 10 to 40 |
| slower validators, and the proposer making its block | 100 to 190 |
| the parts, and checking them | 80 to 120 |
| prevotes | 80 to 130 |
| precommits | 65 to 75 |

The first three grow with the length of the block before, so waiting feeds itself. Previews and rehearsals already filled the time of the votes, so deciding before the commit had nothing to gain, and the hall cannot be rolled back.

## When to wait

A model had 200 machines whose speeds vary by a quarter, and each block's by as much again. A block takes 0.18 s and a fifth of the last interval, and more blocks slow every machine.
The figures are seconds spent on the log by a question with one appeal and four calls. The hall's share is that of the middle machine's time.

| the hall's share | 0.05 | 0.2 | 0.3 | 0.5 |
|---|---|---|---|---|
| as before: wait up to 0.4 s for nine in ten | 6.3 | 8.3 | 10.9 | 16.5 |
| always wait for nine in ten | 6.3 | 8.4 | 10.4 | 25.3 |
| wait only for a seal's shares | 6.3 | 8.5 | 10.2 | 10.8 |
| never wait, but keep the pause of 100 ms after a block | 6.3 | 9.4 | 10.1 | 10.6 |
| neither | 8.2 | 8.2 | 8.2 | 9.0 |
| and send as late as will still do | 7.0 | 7.3 | 7.5 | 8.3 |
| and wait only if the proposer's own blocks are quick | 5.9 | 7.2 | 7.4 | 8.2 |

We expected waiting for a seal's shares to win. It gains a block at four steps, and lengthens all twenty-eight. A proposer that goes by its own machine never pays for a wait that it then gives up, so there is no cliff.
We built that last rule, and [400 real validators](#the-rule-that-we-kept) then overruled the model.

## A cheaper block

Twice the blocks cost twice their fixed price. `BenchmarkCrowd`, 400 validators and 1.4 MB, in three runs side by side at a load of 100. Each row adds to those above.

| a block | CPU, ms | writes | sleeps | allocated, MB |
|---|---|---|---|---|
| before | 78, 80, 87 | 189, 194, 211 | 728, 725, 707 | 14.5 |
| votes go to a teller | 65, 63, 68 | 123, 122, 121 | 512, 465, 499 | 12.8 |
| a last commit's signatures are not checked again | 59, 58, 52 | 131, 121, 126 | 538, 531, 525 | 12.4 |
| no heartbeat on a busy link | 54, 56, 53 | 113, 119, 125 | 432, 422, 429 | 12.4 |

That is at worst 0.72 of the first row, which was 0.63 of 10c770f6's. The product, 0.45, is within the budget of 0.6, but the two were not run side by side. The floor is still 23 ms on a quiet machine.
The rig's peers now send tallies, and it never makes the real node the teller, which reads 800 more packets once in 400 blocks.

**Tellers.** Only the first of these was built.

| | why not |
|---|---|
| **the proposer collects the votes, and floods one signed tally** | chosen: it is known to be alive, and could fail the round anyway |
| twelve hubs, each with its own voters | a third of them may lie, and then every step falls back |
| votes climb the proposal's tree | a rest at each of five levels, and a liar cuts off its subtree |
| a grid of twenty by twenty | as many packets as flooding |

A tally is passed on before its votes are checked, which would otherwise add 7 ms at each hop. Votes for no block go to the next proposer, and a round that has a majority of those ends without a timeout.
A lying teller can add two waits of 0.1 to 0.4 s. Without that bound, tellers that all failed raised their own limit at every block. The last commit's check had [not paid](cheaper-log.md#what-did-not-pay) when each node held other precommits.

**Seals.** A proposer has the shares some 100 ms before it makes its block, so it combines them and the block brings the seal. That takes each node 1.3 ms, against 12 (`BenchmarkBrought`, three runs).
It counts only once a majority of shares is on the log, so no seal comes sooner or differs. One false share spoils it, and nodes then combine as before. A false share that the proposer did not use is no longer blamed.

**Syncs.** A first prevote follows from no lock and sets none, so only its mark is synced. The block's file is written during the votes.
Three tests of restarts then failed: with no notes, a node waited out the pace again. One whose mark has a vote at the open height now begins the round at once.

**Passing over the silent.** With every node cut off from all but its neighbours, half took each proposer for dead. On one starved core a height took up to eight rounds, and once twelve were not enough.
A node that gets a proposal from a silent proposer now passes over no other at that height. Heights then took at most three rounds.

## Regions

`BenchmarkUplinks`, 60 logs in three regions 80 to 160 ms apart, blocks of 1 MB.

At a load of 47, a block took 430 ms, against 591 with tellers and random peers. At a load of 120 both took 810, and a third pair did not end in time.

Near peers, a copy for each region and flooded votes were measured only together. Nothing was run between real regions.
A connection's handshake seemed a free way to time the links, but 400 of them reach a proposer at once. So links are pinged, and the shortest trip counts.

## What 400 real validators showed

The first run had short blocks and tellers, but not the seals, syncs or regions above. **It did not hold the peak.** There was no cliff, and at 2,000 questions a second blocks took 0.32 s and a step 0.65.
In the story the machines were 87% busy, blocks took 0.55 s, and a step 1.1.

**Our wrong guesses.**

- We expected blocks of 0.2 s. The hall took a third of the time at 2,000 a second and seven tenths in the story, and every stage slows on a crowded machine. The model has too little of that.
- Five syncs took 8 to 17 ms each, a fifth of a block. They queued behind the desk's, of which there were 53 a second.
- Demands woke over half of gossip's writes, once votes no longer carried them. They now get packets of their own only if the block lacks their entry.
- A node yielded after passing a tally on, so that it would leave first. On a busy node that cost 20 to 60 ms.
- A node kept a new demand for the next height if it was already voting. A distant one can be three blocks in moving on, so 9 of its 300 appeals landed late, and a test failed once. Only a node whose peers are all near does so now: none of 240.

## The rule that we kept

The second run tried several rules on the same machines, once each, until 34 s into the story. All carried it.

| | block, s | from a batch's sending to its being applied, s | machines busy | late validators |
|---|---|---|---|---|
| two short blocks | 0.31 | 0.62 | 0.80 | 26 |
| **always wait for three in five, up to 0.7 s** | 0.40 | 0.57 | 0.72 | 12 |

Processors are what is short, so fewer blocks make every stage quicker. The other rule was deleted. Since that run, a proposer also waits for at least a seal's shares. The price is that a proposer which dies unnoticed costs about 0.6 s more.

## Not built

**A seal with the very next block.** That block is now made before the last one is applied. Shares could travel beside the log, and each block be defined to bring the seal of the one before. It would save about 0.8 s at the p99, by arithmetic.
But the hall would then wait for the middle validator at every block, and stop if seals did.

**A proof before its seal's block is applied** would save a client about 0.15 s, once.
