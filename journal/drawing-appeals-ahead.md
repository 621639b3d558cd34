# Drawing appeals ahead

Figures are from `sim`, with free processors, one run each. The *step* is its `--log-delay`. A *quarter* is `peak` among 400 at its full rate, for 30 s and with a quarter of its story.
A *small* run has 100 validators for 60 s, with a story of 30 s, and 310 slots so that the models are as full as at the peak. Its p99 moves by 0.2 s under any change.

## The problem

Nine in ten of the slowest 1% at the peak have an appeal on their path, their own or one ahead of them on their policy. An appeal took four trips through the log, one after another:
to be filed, for the seal of that block, for commitments and for reveals. Its seats could not even begin to read until the second was over.

## What we chose

An appeal is drawn from the seal of the block that ended the stage before it. That seal exists already, since a window cannot close without it. The seats are called in the block that files the appeal,
and they begin to read as soon as they see it flooded, or proposed. [PROTOCOL.md](../docs/PROTOCOL.md#appeals-are-drawn-ahead) has the rules.

Each change was first tried by itself, on a quarter at a step of 1 s, where the p99 was 25.4 s with 41.3 pages a question.

| trial | p99 | pages | |
|---|---|---|---|
| **the draw is made ahead** | −1.4 s | 0 | built |
| **and the seats begin when the appeal is flooded** | −1.1 s more | +0.4 | built. It costs 5 fetches a question, since pages are fetched again after the call |
| and those first fetches serve the hearing | no more | 0 | so the rule on fresh pages stays as it was |
| a second appeal extends the first one's draw, and reuses its readings | −0.45 s | −0.4 | the last appeal would hardly be a second opinion |
| seats read for every answer, appealed or not | −0.5 s | +8.5 | too dear |
| **a quiet contract's first call reads two sites** | +0.2 s | −1.9 | built, where a reading takes under 2.5 s |
| every first hearing on a quiet contract reads two sites | +1.0 s | −5.3 | |

The trial had a flood arrive in a fifth of a step. A real demand waits to travel with other packets, and an appeal that comes while a block is being voted on goes straight to the next proposer.
So a node also looks for appeals in each proposal, and `sim` now allows half a step. So expect less than the second gain. We did not measure it again by itself.

As built, a quarter at a step of 0.3 s went from a p99 of 16.0 s to 15.4, and from 42.1 pages to 42.3. That includes [seals beside the log](seals-beside-the-log.md), and not the two sites.
Those saved 0.6 pages in a small run, for 0.1 s. It is less than in the trial, since full models read two sites anyway.

## Why no bound moves

The bars suppose that the liars take no part in choosing a draw. They never supposed that the draw was secret when the appeal was filed. Each stage has its own share of the risk and exactly one draw, whoever files and whenever.
So an appellant that files only when the draw suits it wins no more often than one that always files. It only saves its allowance.

Three things would have given a stage a second draw, or a chosen one.

- **The hearing's number.** It is in every other seed, and an appellant can move it by waiting. The seed takes the question's id and the stage instead.
- **Who is drawn last.** That changes from block to block, and liars can change it by falling silent. It is fixed at the end of the block whose seal is used.
- **Falling back on a fresh draw.** After a halt, the seats would have been known for too long, and after a change of epoch they are the wrong validators. An appellant can sometimes choose that fallback, by filing
  at the very end of a window of 10 s. So it always has a repeat's bars, and `Verify` need not know why it was taken.

There is one test for a halt and for a long window alike: the age of the stage before, in real time. We first thought of detecting halts, but the danger is the time, whatever caused it.

What liars do gain is up to 10 s in which to bribe or flood seats that they know. `sim` cannot show that, since its liars are fixed before a run. Someone who could turn 22 chosen validators within seconds would win without this change too.

The tactic `burn` makes the choice that the liars do have. The payer appeals a payment only by a draw that favours them, and uses up any other draw before a denied claimant can.
These runs have 100 validators for 40 s at a step of 1 s, on seeds 7201 to 7208. Each kept all its limits, with no violation and no cheater paid. None was run among 400.

| | p99 (limit) | targets stopped (limit) |
|---|---|---|
| `third` | 29.0 (60) | |
| `cheaters` | 19.9 (60) | |
| `stealth` | 35.3 (45) | |
| `withhold` | 31.4 (38) | |
| `targeted` | 30.0 (40) | 1.4% (3%) |
| `wronged` | 30.3 (40) | none |
| `targeted`, with `burn` | 38.2 (40) | none |
| `wronged`, with `burn` | 26.8 (40) | none |

Under `burn` the liars deny a target in every appeal, so those hearings are large and slow. We did not find out how much of the 38.2 s comes from their choice of draws.

## Floods that cost model calls

Any validator can flood any bytes. A node begins on an appeal only if its hall would file it now, and the appellant's and the carrier's signatures both hold. That leaves true appeals that never land, such as those sent as a window closes.
They use none of the appellant's allowance, so each judge lends a payer eight early readings, and real calls pay them back. Having the seats carry such an appeal to the log themselves would have made it count, but at the cost of thirty copies.

## Wrong guesses

- **Any draw that is older than its stage needed a sure count,** since only a question that joined a hearing had one. So the first trial made every appeal sure, for 3.3 pages a question.
- **Reviews were drawn ahead too, and hung.** A review may be filed after its block's moves, and relies on its seal to have steering look at it. One that had its draw at once was never looked at. Nobody floods a review, so it is drawn afresh.
- **The lab's checker took a claim that ended as `refuted` for a false disagreement.** No run had met one until the draws changed. The twin had truly fallen, a third of a second after the claim's last review began.
  The checker now wants such a fall among the contract's other records.
- **We feared that `targeted` had been weakened,** when it missed its limit among 40: 10 of 313 targets were stopped, and 9 may be. Eight of those are hard claims that ended undetermined before this work too. The other two were first hearings whose five seats all lied,
  and any change of timing draws those anew. On six other seeds the liars passed 4 wrong answers in 1,783 targets, where they had passed 8. That test then ran three times as long, until [a review](changed-tests.md) undid that.

## What is left of the slowest 1%

**The aim was a p99 of 15 s on the whole of `peak` at a step of 0.3 s. It is 16.7 s,** with 42.5 pages a question, and 21.3 s for the story's own claims. Questions that arrive before or after the story have a p99 of 15.1 to 16.0 s.
Those that arrive while it is being corrected have up to 19.0 s, whatever they ask about. The models are full then, so seats read two sites and queue for those, and a typical first call takes 2.8 s in place of 2.0.

These follow the critical path of the questions around the p99, through any question that they wait behind.

| seconds | the whole `peak`, step 0.3 s | a small run, step 0.8 s |
|---|---|---|
| the wait | 16.8 | 22.0 |
| to the log | 0.6 | 1.0 |
| the first hearing's seal | 0.3 | 0.8 |
| its calls before the last | 2.3 | 2.8 |
| the last call's reading | 3.5 | 3.4 |
| commitments and reveals | 1.0 | 2.8 |
| the appellant's delay, and filing | 1.7 | 2.5 |
| the appeals' reading | 2.0 | 2.2 |
| their commitments and reveals | 0.6 | 2.0 |
| windows | 4.3 | 3.3 |
| the proof | 0.4 | 0.9 |
| have two appeals on their path | 14% | 27% |

No one cause is large. Of those that wait over 15.5 s, a fifth are a "no" that needed a second call, a seventh a "no" with a text, and a tenth were sent to a paused node. The story's repeats are a twentieth.

We tried these in small runs. The first group is at a step of 0.3 s, where two runs with no change gave 16.9 s and 16.6. The second is at 0.5 s, against 18.8.

| trial | p99 | pages | |
|---|---|---|---|
| models that are never full | 15.7 | +2.6 | so that is the most that any rationing could gain |
| a full model's calls are cancelled once no seat needs them | 16.3 | +0.9 | it supposes that a provider frees the slot, and the tokens of a cancelled call could not be billed |
| a client asks a second node after 1.2 s, and not 3 | 16.6 | +0.1 | among 400 real validators a receipt takes about 1 s, so this would send many questions twice |
| more spare seats in a first hearing's later calls | 17.4 | +1.6 | |
| more spare seats in the appeal of a question that is already slow | 16.9 | +1.0 | |
| more spare seats for texts | 16.9 | +0.1 | |
| fewer spare seats everywhere | 16.8 | −2.1 | and 1.2 fewer seats, but the story's p99 rose from 20.1 s to 21.6 |
| a seat's deadline is 180%, or 330%, and not 250% | 17.0 for both | +1.7, −0.5 | |
| | | | |
| urgent seats stop reading third sites as soon as there is any queue | 18.5 | −0.2 | on two more seeds, +0.1 s and −0.3. The median fell by 0.1 s each time |
| a quiet contract's later calls are not urgent | 18.6 | −0.8 | |
| appeals are foreseen, and spare seats called, even when the models have short queues | 18.7 | 0 | |

**Wrong guess.** We expected to buy the tail with spare seats, aimed at questions that were already late. While the models are full, each page that is spent on one question is taken from the others, and every such trial lost or gained nothing.
None of these was kept, since none that is sound gains clearly more than the noise. What gives way next is the models' capacity during a story, and then the two trips that commitments and reveals take.
