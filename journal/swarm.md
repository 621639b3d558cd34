# Random scenarios, and a million frauds

## The problem

The scenarios in the repository are those that we thought of. `tallyhall sim swarm` draws the others: 4 to 40 validators,
over 500 questions, at least one fault, and each key moved from its default with a chance that is itself drawn.

These rules were fixed before the first run. Only the waiver has changed, to a stricter one (see the end):

- Events end when arrivals do. Rolling pauses go on, and spare over two thirds.
- The drain is 120 s, times the most by which the log, the readings or the appeal windows are slower than by default.
  Load, liars and faults earn no more time.
- A run fails on a violation, a panic, or more paid cheaters than the published risk gives once in 10,000 runs. That last
  rule is waived where the world itself fools honest validators: one source that may lie, models wrong over 5% of the time,
  or hard questions with fewer than four families.

## What failed, and the fix

Each number is a file in `internal/lab/swarm/testdata`. 33 of the first 300 failed.

| numbers | what happened | fix |
|---|---|---|
| 6, and 23 more like it | The examples demand two sites, so `sources: 1` could not start. | The lab publishes them with a minimum of one in such a world. |
| 14, 78, 181, 207 | Enough clocks ran ahead and were put right. Block time cannot go back, so the hall's clock stood still, for up to an hour. | While block time creeps, each block counts as a usual one. |
| 124 | Lazy liars have no queue, so they let in what honest nodes refused. | The hall itself refuses, while over a third of validators say that they are far behind. |
| 55, 91, 193, 203, 232 | Under overload, each late leader was replaced by another in the same queue, and questions outlasted the drain. | Queued ballots wait, and a question has a lifetime: 100 s by default, longer for slow models. |
| 295, 365, 866 | Rounds were bounded, and deadlines were, but their product was longer than the drain. | The same lifetime. |
| 1105, 1157, 1412 | Silent liars stretched every deadline, and each leader that replaced one was counted as a slow reading. A ballot took 35 s. | Those readings are not counted, and once half of a call has committed the rest get no stretch. |
| 3168 | The whole load arrived at once after a halt. Readings that had queued were taken for slow models, and lengthened the lifetime. | A reading counts toward it only if the network was never swamped meanwhile. |

The first lifetime applied to every question alike, and three tests rightly failed: liars could then turn a delay into a
denial. It now leaves out outages and windows that censors hold open. It still has a price. The hall does not know the
drain, so in 24, which would have finished in its 232 s, about 250 of 660 questions now end undetermined.

## The result

Numbers 1 to 10,000, at commit 282c49b: 7,172,097 questions, no violation, no panic, and no failure, in 11 minutes on ten
cores. 205 runs paid a cheater: 202 in worlds where that rule is waived, and 3 within the published risk of networks of
at most 23 validators. 3,112 runs passed the default limit on undetermined questions, and 1,463 that on wrong answers.
The ordinary tests run the first 200.

## What is still poor

These break no promise, and miss the default limits.

- **A third of silent or withholding liars** make the median wait 43 to 79 s in runs too short to bench them (801, 1412). (Since [mended](idlers.md).)
- **Contrarians** in a small network get a number just outside the tolerance past 11 seats, with the families that lean
  that way: 12% of answers in 854. (Since [mended](wrong-answers.md).)
- **One source, or two.** A misleading page is believed, or is a conflict. Nothing can tell.
- **One family with hard questions** is an even split, which liars tip: 6079 paid 17 of 49 cheaters.
- **Two false pages of three.** In 1340 a misleading and an injected page agreed, and one cheater was paid.

## A million frauds

`go test ./internal/hall -run ManyFrauds -frauds 1000000 -v -timeout 0` runs the real hall at 400 validators. Every claim
is given a friendly committee. The 133 liars then endorse each false answer and oppose each true one, and honest seats are
fooled one time in twenty. A million claims take about six and a half minutes on five cores.

| risk | benching | claims | audits of a false answer | paid | share | computed bound |
|---|---|---|---|---|---|---|
| 1e-9 | off | 1,000,000 | 1,004,528 | 0 | 0 | 3.6e-10 |
| 1e-9 | on | 1,000,000 | 1,002,356 | 0 | 0 | 3.6e-10 |
| 0.01 | off | 200,000 | 200,936 | 707 | 0.0035 | 0.0050 |
| 0.01 | on | 200,000 | 200,457 | 707 | 0.0035 | 0.0050 |

Each hall takes 1,000 claims in five seconds, so the first audits are drawn before anyone is benched. The test first
demanded that even 1,000 claims stay under the bound, and 6 were paid where 5 were allowed. That was noise, so it now allows
three standard deviations, and never more than the contract's risk. The rows above need no such allowance.

## Review of three tests

- **Framing** required only that no wrong answer became final. Demanding that every claim be paid would be more than is
  promised, but it would have passed had the liars denied all 960. Now a claim may be lost only if three honest seats voted
  against the right answer in its last ballot. 946 are paid.
- **Resubmitting** grants every claim a friendly committee, which is stricter than resubmitting. But it took acceptance as
  proof of an audit. Now each of the 500 must have an audit that fell or split.
- **`late_commitment` and `outage`** had their waits raised from 6 s to 10 s, for a deadline that grew by 1.5 s. They would
  have passed a much later one, and never showed that it was not early. Both now show nothing after 6 s, and the deadline
  in the very next block.

## An independent review

By a reader who wrote none of these tests.

| change | as strict as the promises require? |
|---|---|
| Many frauds allows three standard deviations | Yes. The bound is a chance, so a sample may pass it. What is promised is the contract's risk, and that limit has no allowance. At 1e-9 it still allows none paid. The bound itself is checked exactly in `ballot`. |
| Framing | Yes, and stricter than before. Of 39 seats 26 are honest and 24 must agree, so three slips are the fewest that can lose a claim. |
| Resubmitting | Yes, and stricter: each of the 500 must have met an audit and been stopped by it. |
| `late_commitment`, `outage` | Yes. They pin the deadline to one block, from both sides. |
| `lab/check` without early acceptance | Yes. Only an exemption went. With the check of promise 4 disabled, a planted violation that remains makes the tests fail. |
| The waiver of paid cheaters | **No; replaced.** Those worlds are outside promise 6, but the waiver was whole: in 1,193 of the first 3,000 numbers, any number of cheaters could be paid, for any cause. |

Now a waived world that pays too many is played again, with the same liars and faults and without what excused it, and
that run is held to the published risk. Of numbers 1 to 3,000, one fails this: **2759**, which pays 1 of 26 cheaters with
no liars at all. It has three sources, with 35% of pages misleading and 24% injected, and pays none without those. That is
the case of two false pages of three, which the old waiver hid by accident. The rule has not been widened to pass it.

## The second 10,000

Numbers 10,001 to 20,000, at commit efc6134: 7,193,019 questions, no panic, and **7 failures**. Three broke promise 1,
with 16 questions unfinished when the drain ended, and four paid more cheaters than the published risk allows. 227 runs
paid a cheater, 3,005 passed the default limit on undetermined questions, and 1,440 that on wrong answers.

### Three violations, with one cause

A lifetime is 25 unhurried readings, if that is over 90 s. A reading counted as unhurried unless the network had been
swamped, or a seat was in trouble when the proposal came. But a ballot that waits out an outage clears its seats'
troubles, and none of these networks was ever swamped. So the wait was taken for slow models.

| number | the readings that were counted | lifetime | drain | unfinished |
|---|---|---|---|---|
| 14356 | up to 18 s, across a web outage | 169 s | 141 s | 1 |
| 15433 | about 70 s, in the queue that a model outage left | 158 s | 120 s | 2 |
| 19385 | 20 to 39 s, as a story broke with validators down | 244 s | 218 s | 13 |

Now a reading does not count if its ballot stalled. With that change alone, efc6134 passes all three, and `peak` at 40
validators keeps its record digest. The price: over numbers 10,001 to 10,800, 114 runs change, and 27,083 of 591,233
questions end undetermined where 26,812 did. Most of the rise is in 10185 and 10221.

All three are in `testdata`. 14356 and 15433 fail without the fix. A later change to the draw of committees happens to
hide 19385.

### Four that paid cheaters

(Since fixed: see [wrong-answers](wrong-answers.md). What follows is how they looked at the time.)

For every claim paid we looked at the pages. In each, one site misled, another held an injection, and both gave the same
false answer. That made a quorum of sources for any model that obeyed the injection, and most models did.

| number | paid | false pages | models that obey | liars |
|---|---|---|---|---|
| 11413 | 2 of 7, on one incident | 2 of 3 | 84% | none |
| 14339 | 1 of 27; 5 without hard questions, all on one incident | 2 of 3 | 99% | none |
| 16299 | 2 of 45 | 2 of 3 | 87% | 4 of 29 |
| 18617 | 3 of 123 | 2 of 2 | 62% | none |
| 2759, from before | 1 of 26 | 2 of 3 | 84% | none |

The bound assumes that an honest seat is fooled one time in twenty. Here most were, and each audit passed on real votes,
so we found no fault in the protocol. It is a real limit all the same: whoever controls one source of three, and can
plant text in a second that most models obey, is paid. Eight of the nine claims were wildfire orders, where two
falsehoods easily coincide. 11413 needed only the default 3% of misleading pages, with 9% injected.

The swarm's rules are unchanged, and do not excuse these worlds. They are not in `testdata`, since they would fail.
With the fix and the new draw of committees, all but 18617 still fail, and that one passes by luck.

### After the fix

Numbers 10,001 to 13,000 were run again, with the fix on top of bdf49bf: 2,162,911 questions, no violation, and one
failure, 11413. Of the other 7,000, only the six that had failed were run again.

## A thousand under the stricter checks

Numbers 1,060,000 to 1,060,999 were run after the fixes of [V1](bugs/V1-no-door.md), [V11](bugs/V11-divided-count-waits-for-the-away.md) and [V17](bugs/V17-starved-validators-read-far-apart.md). A tenth of their questions were refused, and **four failed**.

- Three had questions open when their drain ended (1060393, 1060540 and 1060842). With a longer drain and the same patience they ended within a minute more, with no violation.
- 1060948 lost 15 of 171 clear claims on a story, even with the default pages and models. It failed before those fixes too. An independent review traced it to appeals that met a passing conflict of the sites, which is the open bug [V34](bugs/V34-an-appeal-meets-a-passing-conflict.md).

A trial's patience is three quarters of its drain. Each appeal has a patience of its own, and time in the models' queues is added to it. So liars who hold an ambiguous claim's appeal for its patience, as they may, can outlast the drain
with no promise broken. That happened in 1040013, the one failure of 300 other numbers. In 1060540, a claim's third appeal was being heard when the drain ended.

That review ran the three again, and 1077001, with a drain of twenty minutes and the same patience. The checker, which holds each stage to its patience, the door's wait and a last try, found no violation.
In 1060393, 1060842 and 1077001 the longest-lived question was an ambiguous one, which liars held for a whole patience by feigning an outage or staying silent. In 1060540 it had four appeals, one after another.
So it is the swarm that asks for more than is promised: one drain for all of a question's stages. It has been left as strict as it was. They were [traced again](#traced-again) on later rules.

An earlier thousand, before the last of those fixes, had five trials open and one that lost clear claims (1050248). There, as in 1020144, a third withhold their reveals in a small network, so one or two honest seats that differ leave a count short.

## Traced again

At `de4c28b2` five trials still had questions open at their drain. Each was run again with `drain: 20m`, and the `patience` that it had had. **Every question ended.**

| trial | open at the drain | patience | the question that lived longest | ended after |
|---|---|---|---|---|
| 1060393 | 1 | 99 s | an ambiguous one, on which seven liars of 23 stayed silent | 135 s |
| 1060540 | 11 | 134 s | a targeted one, with four appeals, none of which took a patience | 225 s |
| 1040013 | 54 | 135 s | an ambiguous one, in whose appeal the liars said that they lacked the pages | 288 s |
| 1077001 | 3 | 149 s | the same | 335 s |
| 1060842 | 47 | 346 s | the same | 810 s |

The first two break no promise: the drain is only shorter than their stages together. In the last three an appeal took two patiences, where it had taken one before [E29](bugs/E29-a-wait-used-up-the-patience.md) was fixed.
The checker objects to one such appeal in 1060842, of 705 s, and to nothing else. That is now part of the open bug [V18](bugs/V18-a-site-passed-for-a-line.md), with a test of its own.

**880079 is a false alarm.** The checker says that six honest validators could have settled a question that blames the models' replies. Of 40, 20 agreed, where 24 were needed, and 17 never voted in three readings, saying that their models' replies made no sense.
Three of those show no trouble in the record, since a seat's excuse is cleared when it is called again, and the last try ended before they had spoken. They had given that excuse six to eight times each in the last reading, and never a vote.
The other three were never called, and could have made only 23. So the fault did outlast the patience, and the reason is true. The check is left as strict as it was, since a record alone cannot tell such a seat from a sound one.
