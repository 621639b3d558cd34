# The peak at full size, on machines that cannot keep up

The second design was tuned in `sim`, which charges nothing for CPU, and on 40 real validators. It met 400 real ones last, and did not hold the
peak there. The first design had settled it with a p99 of 16.0 s, on another set of such machines. This page has the four runs, in order, and what is left.

All were of `peak` on 100 virtual machines of 8 cores, four validators to each, beside that machine's share of the world and the load. The hosts were shared, and
the slowest third took up to twice as long as the quickest to apply the same blocks. Only the last run was let finish. The others' figures are from one machine's progress and a few nodes' metrics.

| run | what changed | refusals began | what we saw |
|---|---|---|---|
| 1 | | at 58 s | By 135 s a node collected its garbage every 1.3 s. 107 honest validators were benched, and about 250 questions ended a second. |
| 2 | a heap of 2.2 GB, and huge pages | at 68 s | A quick node needed 1.26 cores. But by 55 s, 91 were benched and 60 to 100 absent, and it fell as before. |
| 3 | stragglers are waited for | at 94 s, after the story | 9 were benched at 85 s, and about 20 absent. Hearings under way grew to 59,000, and then about 350 questions ended a second. |
| [4](reports/peak-400-hearings-seed-3102.json) | at most 20,000 hearings under way | 0.04% were refused | Those that waited went to disk, over 100,000 at the most. Of 270,000, 49,396 ended undetermined, and 37,222 were still open at the end. |

## 1. The collector

A node aimed to stay under 1.5 GB, which suited the first design's smaller heap. Once waits grew, so did the heap, and the collector had ever less
room. The aim is now 2.2 GB, or twice what is live. We switched on the machines' huge pages for the same run, so we cannot say which of the two helped more.

## 2. Replacing the slow makes everyone slower

A validator that was a step behind the middle counted as absent, and one that missed deadlines was benched. Both are drawn last. The bars suppose that all who are drawn
last are honest, so with a third there, a sure count takes most of the rest. Every node applies every vote, so that pushed more behind.

Now a roll call waits, for up to five graces, while over a twentieth of the validators are applying blocks and have yet to sign. The network is then *strained*: deadlines
are longer by that wait, no spare seats are called, and a missing answer weighs a third toward the bench. Liars can cause this by signing late,
which [`straggle`](liars-under-hearings.md) tries. At first such an answer was not marked at all, and they could withhold for free.

## 3. Too much at once

With 59,000 hearings under way, the work of each block went into all of them, and few ended. Run 4 set `most_live` to 50 by hand. A strained
network now does the same by itself, by allowing a third of `most_live`. **That last form has not run at 400 real validators.**

## What is left

In run 4, 137 validators had fallen behind for good by 140 s, and the bars rose again. No cheater was paid and nothing was paid twice, but the run missed
nearly every limit. The lab gives a question 90 s of patience, where a template's default is an hour, and waits passed that: 18% of clear claims ended undetermined.
Its `wrong_share` was 0.00114, against a limit of 0.001. The 210 wrong answers match the counts for both the story and the template `outage_cause`, and were [a mistake of the grader's](two-false-alarms.md). The checker counted the open questions against
promise 1. It also reported 16 results as final out of order. Those that it printed were behind one question that it had read as open, while the network was still settling. That was
[the checker's mistake](two-false-alarms.md#the-order).

The cause is the cost of a block: about 180 ms of deciding, in one goroutine, where the first design took 49 ([cost-of-a-block](cost-of-a-block.md)). In a profile of four real
validators in run 2, the hall was 35% of their CPU: steering and counting 18%, requests 7% and votes 6%. Consensus was 9%, and reading pages 8%. Counting on several cores, and looking at hearings less often,
[have since been tried](cost-of-a-block.md#6-looking-at-hearings-and-several-cores). They won about 6% of the deciding, which is not enough. We would next let steering choose not to draw
the absent last, when the higher bars would cost more seats than the absent would waste. Beyond that, nodes must stop applying every vote one by one.

**Wrong guesses.** We knew from the benchmark that a block cost three or four times as much, and took the second core for enough. It is the one goroutine
on the slowest third of the machines that counts. We should have run at full size as soon as hearings worked, with `sim --vote-cost` set from that benchmark before it.

## Resuming after an outage

In `sim` at 400, `outage` kills 30% of the validators just as 60,000 parked questions come back, and the models cannot do both. We tried resuming more slowly (seed 2101):

| all that may be live are resumed in | refused (limit 0.5%) | p99 of the acknowledged (limit 200 s) |
|---|---|---|
| **16 s** | 11% | 213 s |
| 32 s | 1.9% | 243 s |
| 48 s | 0.53% | 282 s |
| 48 s, with new questions behind the parked | none | 273 s |
| 64 s, likewise | none | some outlast their patience |

None met both limits, because the pace was not the trouble. Counting the pages showed that about 20 a question went to hearings that had climbed to hundreds of seats as
the outage began, looking for anyone who could answer, and that came back at that size. A parked hearing now lets go of its last seats if they have not committed. One that is
resumed has no spare seats, and its seats read no more sites than they must. With that, the pace could be raised to 12 s.

| `outage` at 400 | refused | p99 of the acknowledged | pages a question |
|---|---|---|---|
| before, three seeds | 2.7 to 9% | 200 to 237 s | 72 to 82, on two of them |
| after, seed 5002 | none | 169 s | 35 |

## A last chance that grew with the gauge

A burst left the usual time to read at 16 s, so a silent seat's last chance was 83 s, and an appeal outlasted the swarm's drain. Leaving seats with a queue out of
the gauge cured that, and broke three other trials. Instead a validator that has worked on one seat for 20 s now says so, and a last chance is that long, a short pause and one deadline, whatever the gauge says.
A seat is named as withholding only once it has been seen running after its last chance.
