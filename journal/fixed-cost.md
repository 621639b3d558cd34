# What a block costs, whatever it holds

**Problem.** Among 400 real validators each block cost a validator about 90 ms of processor, however empty it was. At a step of 0.3 s that is a third of a core.
The aim was 50 ms, with CometBFT's state machine unmodified. The time of the two rounds of votes counts too, since it is part of every step.

**The rigs.** `BenchmarkCrowd/400_light` runs one real log among 399 emulated peers, and now also times the node's replies to tallies. `TestLoopFigures` runs whole networks in virtual time, and was raised to 42 logs to count their writes.
`BenchmarkQuestion` on a log of 400 validators and 40 questions a second shows the replica's part. All ran on a shared and busy machine, so only runs side by side compare. AVX-512 was off, since the real machines lack it.

## Where the time goes

The log's rows are one pair of profiles by `perf`, side by side. The replica's are from its benchmark and from those of seals and signatures.

| ms a block | before | now | limit | what is left |
|---|---:|---:|---:|---|
| 534 votes' signatures | 11.5 | 7.8 | 8 | the sum of 1,068 points |
| counting and noting those votes | 6.8 | 2.5 | 2.5 | consensus encodes what each vote signs |
| checking the block: its last commit, two hashes of the validators, a median | 1.8 | 1.5 | 1.5 | inside CometBFT |
| decoding it, and finishing it: copies of the validators, ABCI | 3.1 | 2.5 | 2.5 | inside CometBFT |
| our own gossip, and single signatures | 4.4 | 4.2 | 3.5 | |
| the mark, the notes and the block on disk | 1.5 | 1.5 | 1.5 | four syncs |
| reading and writing sockets | 1.9 | 1.7 | 1.5 | |
| waking threads, and other | 6.0 | 5.8 | 4 | 390 sleeps, which a busy node has fewer of |
| collecting garbage | 5.9 | 3.5 | 3 | 4.0 MB, where it was 6.2 |
| **the log** | **42.9** | **30.9** | **28** | |
| 400 batches' signatures | 8 | 5.2 | 5 | |
| the seal: checking it, and combining it if the block brings none | 1.4 to 11 | 1.4 | 1.4 | one pairing |
| the hall, the register, the store, and decoding the batches | 2 | 2 | 2 | |
| **all** | **54 to 64** | **40** | **36** | |

In three more pairs the log took 41.4, 36.6 and 38.2 ms before, and 30.4, 25.5 and 29.3 after. The gain in both rows of signatures is that of the package `signatures`.

## Among 400 real validators

These are from profiles of `peak` in its story: five validators before any of this, and ten after all of it. Each is one run, the later had better machines, and both had many other changes. Blocks had about 3 MB before, and 0.7 MB after.

| ms a block | before | after |
|---|---:|---:|
| votes' signatures | 16.3 | 5.0 |
| consensus, apart from the block's bytes | 19.4 | 8.1 |
| batches' signatures | about 20 | 3.6 |
| seals and shares | 6.2 | 3.6 |
| gossip, offers, handshakes and notes | 38 | 6.8 |
| sockets, with the polls in the first run | 99 | 6.5 |
| **those, which are mostly fixed** | | **34** |
| by the byte: chunks, decoding and hashing the block and its batches, and its file | | 17 |

Threads, garbage and the hall add about 10 ms to the 34, going by the rig, which gives **about 45 ms**. A blunter measure is the whole process just after the load had ended, when blocks were all but empty: 0.45 cores at 0.128 s a block, or **57 ms**.
That includes the last questions and the checker's reads. So the aim of 50 ms is about met, but not clearly. In the run's first five seconds, at 2,000 questions a second, the same measure fell only from 89 ms to 80.
The two rounds of votes then took 52 ms together, against 66 to 115 in three earlier runs, and a block 0.136 s against 0.145 to 0.18. Such a block now waits mostly for the pace of 100 ms.

## What each change gained

**Reads no longer poll every validator.** This was the largest find, and no rig had it. A read with credentials must not be served by a node that has missed a revocation, so its node asked all 400 members where they stood, five times a second ([LOG6](bugs/LOG6-a-revoked-token-reads.md)).
In a profile of five real validators, asking and answering took 6% of the processor, and probably made half of a machine's 11,400 packets a second. The packets halved in the next run, which had other changes too.

Among over 32 validators, a node with readers now puts a nonce in a batch twice a second, and polls only when none has come back for 2 s. Most readers have waited over 3 s for their answer, and the last nonce already covers them.
A new reader waits one or two steps, where it waited about 0.2 s. That is the price, and so smaller networks still poll.

| other ways | why not |
|---|---|
| ask only the 134 members whose answers are needed | a third of the packets is still too many |
| take any of the node's own batches as proof, with no nonce | a second run of the same key could have signed the same batch earlier |

**Most votes go past consensus's queue.** For each vote, consensus wrote a note, drew a debug line, and told two listeners, which cost three times as much as counting it. A vote that leaves its step short of a majority has no other effect.
So those go as a *convoy*, straight into consensus's own sets, which still check each. By itself that took a block from 41.1 ms to 35.3 in one pair, and from 6.2 MB of garbage to 4.9.
Encoding what a vote signs by hand, and no longer copying the validators to read one hash, took the garbage to 4.4 MB.

**A node passes a tally on before it checks the votes.** It always meant to. But the writers that it woke stood behind it in Go's queue, so with no core free each hop waited for the check.
With one core, a hop took 9.1 ms at first, 6.4 after the changes above, and 0.5 now. The reader waits for the writers, for 2 ms at most. A yield had been tried before, and [cost 20 to 60 ms](short-blocks.md).

**Several tellers.** With one teller, its machine's troubles were everybody's, and between regions the way by it crossed twice, so votes were flooded there. Now each vote goes to three tellers, or eight between regions.

| 42 logs in virtual time | writes a block | a block, s |
|---|---:|---|
| one place, one teller | 77 | 0.238, 0.238 |
| three tellers | 78 | 0.217 |
| and frames that wait for company | 58 | 0.217, 0.221 |
| three regions, flooded votes | 473 | 0.526, 0.556 |
| eight tellers | 155 | 0.526, 0.536 |
| and frames that wait for company | 122 | 0.625, 0.556 |

Writes were counted in the first run, which lasted 10 s, and the second lasted 30. The 0.625 is of only 16 blocks, in some of which votes were flooded. Processors cost nothing in this rig, so it shows none of the gain from taking the quickest of three machines.
A lying teller is now among the eight in nearly every round. It can make each node check one false tally, which by arithmetic takes 20 ms, but cannot keep it from an honest one. Before, it cost a third of the rounds two waits of 0.1 to 0.4 s.

**Frames wait for company.** The offer of a lane waits 5 ms for the others, and word that a node has the whole block waits for the next packet. The table above has the gain.

**The proposer's seal.** A proposer stopped waiting for shares just as it began to combine them, so its block could lack the seal, and every node then spent 10 ms on that. In the real profile that came to about 2 ms a block. It now waits for the seal.
It also decompresses shares as they come, and multiplies Lagrange's small factors as integers. What is left after the last share fell from 9.2–10.1 ms to 3.2–4.0 (`BenchmarkLastShare`, three runs by turns).

**Small things.** A first round's proposal syncs only the mark. Copies of a proposal are no longer each checked, which took 0.5 ms a block. Idle links are probed every two minutes, which by arithmetic saves 100 packets a second.

## What did not pay

**Spare threads.** In a trace of a real validator, all three of Go's processors were busy 39% of the time, and a message waited about 5 ms at each node before it was passed on. We expected two more to save 30 ms a block, with long jobs still divided among three.
One run among 400 had them in every other ten seconds. With and without them, prevotes took 47 and 48 ms, precommits 43 and 40, and parts 25 and 27. So they were left out. The traced run had busier machines than that one.

## What was not built

- **A tree for tallies.** Sending each only to the peers that did not send this node the proposal would save about ten writes and 200 kB a block. But a flood finds the quickest path each time, and a tree waits for its slowest relay. We reckoned 3 ms of processor against 10 of delay.
- **Demanding an appeal only once a block has left it out.** Checking demands takes 1 to 2% of a validator, and nearly all are for entries that land anyway. But a censor would gain up to a block. Checking them in groups gains little, since about five come at a time.
- **One aggregate signature for the prevotes.** It would save about 3 ms. Consensus would then hold votes that it could neither replay nor pass on.
- **A mark that is written in place,** with `fdatasync`. A sync took 0.25 ms against 0.27 here, and under 2 ms on the real machines.

**Our wrong guess** was that syncs made the votes slow under load, as they once had. In a trace of a real validator, all four took 8 ms a block. Messages waited for a thread instead.
