# The hall's instructions

## The problem

Among 400, the machines run short of CPU, and the kernel, the count and steering take three tenths of a validator's. The aim was to halve that.
[Three](flat-kernel.md) [earlier](counting-ahead.md) [rounds](rows.md) had blamed cold memory, and each ended at a flat profile. The plan was to make questions and hearings into rows with no pointers.
**The aim is missed again: the hall takes about 0.82 of what it did at `ef130b0b`.**

## How it was measured

A hall alone replayed seconds 30 to 60 of a log of `peak` among 400, with no signatures, seals or store. It timed sorting the votes, the rehearsal and `Hall.Apply`, by the time of their thread.
Builds ran side by side, and changed cores five times a second. Two copies of one build differed by 1%, while one build took from 90 to 116 µs a question as the machine grew busier. So compare figures only within a run.
Every build that was kept gave the same sum over its answers, payments, heights, counts and standings.

## Memory is not the cause

| trial | µs a question |
|---|---|
| the peak, with 31,000 open | 107 |
| a twentieth of its rate, so that all the open questions take a twentieth of the memory | 120 and 128 |
| the peak, with prefetching switched off | 128 |

These ran a few minutes apart. The small log has more blocks for each question, and pays for new ladders more often, so it overstates a little. But its rehearsal was no quicker either (44 µs against 39).
Prefetching already hides the wait for memory. What is left is about 250,000 instructions, at under one and a half a cycle. They are spread over far more code than the processor's first cache holds.
The costliest 90 lines of source take under a third of the time. **So rows with no pointers would gain little but the collector's share,** and we did not build them.

## What a question brings

| for each question | of up to 10 seats | up to 64 | wider | after the verdict |
|---|---|---|---|---|
| hearings | 0.65 | 0.28 | 0.02 | |
| reveals | 3.9 | 8.5 | 3.3 | 1.3 |
| votes whose bytes are new to their hearing | 2.6 | 2.8 | 0.3 | 0.3 |
| those that are no twin either | 1.7 | 1.5 | 0.2 | 0.2 |
| those in which the sites differ | 0.2 | 0.6 | 0.1 | 0.2 |
| blocks that bring a hearing votes | 4.7 | 4.1 | 0.5 | 1.1 |
| those that bring reveals | 1.5 | 1.2 | 0.2 | 0.8 |

Hearings on texts are left out. In a small hearing, two votes in three have new bytes: models differ by a minute or a quarter of an hour, and each seat hears its own two sites of three.
So a lane for hearings whose votes are all alike would seldom be taken.

## What each change gained

Each row is over the one before, from runs side by side.

| change | rehearsal | serial | all |
|---|---|---|---|
| A vote with a *majority* is ruled on as that one statement. An appeal's votes are ruled on once, and not twice. A hearing that gets only commitments is not rehearsed. These were not timed apart | 0.79 | 1.01 | 0.93 |
| Recent overturns and a policy's pages are remembered, which spares three reads of the shelf. A few answers that are all alike need no median. This row is over `ef130b0b`, with the one before | 0.81 | 0.97 | 0.92 |
| Sorting no longer stalls on each commitment. Commitments are opened in one block of memory, long ones lie in one array, and a count skips the answers that are short of every bar | 0.91, 1.00 | 0.93, 1.03 | 0.91, 1.00 |
| Each step of `prefetch.Each` takes 32 things before the next step does, and the rehearsal opens, rules, counts and words in separate steps | 0.95, 0.96 | 0.97, 0.99 | 0.96, 0.98 |
| A survey takes a seat whose model has a queue as a usual one. This log has few of those, and real validators spent 0.6% of their CPU on unusual seats | 1.03 | 1.00 | 1.01 |
| **the first four, over `ef130b0b`** | **0.71** | **0.89** | **0.82** |

By the profiles, the majority gained about 4 µs, and the single visit about 2. The third row's two runs disagree. Of its parts, only the sorting shows in both (4.3 µs to 2.6).

## A budget for each cause

Callgrind counted 7,344 questions, with the collector off. It lacks the processor's instructions for SHA-256, so the hashes are counted by themselves: about 20 blocks a question, at 60 to 80 ns each.
All came to 292,000 at `ef130b0b`. The budgets are what we reckon that each cause must reach for that to halve. **None is met.**

| thousands of instructions a question | now | budget | what it would take |
|---|---|---|---|
| sorting the votes | 10 | 6 | batches that come in order of hearing |
| finding and writing the seats, in both passes | 33 | 20 | one pass, at the cost of serial time |
| unpacking the new votes | 30 | 12 | statements that are no CEL values |
| ruling on them | 22 | 12 | |
| counting, 4.6 times | 25 | 10 | a count only when a bar could be reached |
| looks, 7.0 of them | 74 | 35 | the three that make a move, and no others |
| drawing and calling seats | 11 | 8 | |
| the verdict, its wording, and marking the seats | 28 | 20 | |
| asking, and the docket | 18 | 12 | |
| **all** | **251** | **135** | |

The simulated first cache missed 7,900 lines of code a question, and 11,000 before. Those figures take in parsing and the books too.

## What lost

**Fewer looks.** Of 7.0 looks, 2.3 make no move, and 0.4 only close commitments after a verdict. The branch `hall-lost-rungs` tells the kernel how many commitments each rung lacks,
lets agreeing reveals pass until all have come, and closes commitments as they come after a verdict. That left 5.7 looks, and took 0.96 of the time in one run, on a log that it no longer fitted exactly.

But among silent liars it made waits longer. These are means of 16 seeds of the swarm's past failure 1105, whose own seed then left two questions open.

| | wait, p50 | accepted, p99 | left open |
|---|---|---|---|
| **as it was** | **40.2 s** | **54.9 s** | **0.19** |
| with fewer looks | 42.2 | 57.7 | 0.38 |
| and a look at reveals as before | 41.3 | 58.8 | 0.44 |
| or at commitments as before | 42.5 | 58.2 | 0.38 |
| or after a verdict as before | 41.9 | 58.6 | 0.94 |
| or an alarm at half of each long wait | 41.6 | 59.0 | 0.44 |

We did not find the cause. One percent of a validator's CPU is not worth an unexplained delay. That scenario is near its edge in any case: three seeds of 16 left a question open without the change.

## What failed, and wrong guesses

- **Trimming instructions in small loops** gained nothing that could be measured: a quicker sum over rungs, a prefetch with no loop, and a cheaper hash for the memos. They were taken out again.
- **That a count's time lay in trying answers against the bars.** It now skips most of those tries, and takes as long as before. It has no hot spot either.
- **That long votes need a memo.** It was there to share their rankings among hearings, and a majority needs none. It is gone.
- **That the size of a group matters.** Groups of 12, 32 and 96 took the same time.
