# What each steering rule is worth

A rule stays only if switching it off makes some scenario measurably worse. Each row is one run of `sim` at 100 validators, seed 1101,
with 1 s to the log: `tallyhall-lab sim --scenario scenarios/peak.yaml --validators 100 --seed 1101 --steer spare=0`. One seed's p99
moves by about half a second with any change. These were run before the independent review's changes to marks and health reports.

| rule | switched off by | scenario | with it: p50 / p99, pages | without |
|---|---|---|---|---|
| spare seats in every fast call | `spare=0` | `peak` | 13.7 / 25.3 s, 36.7 | 14.8 / 27.0 s, 31.6 |
| spare seats read no more sites than they must | `lean_spares=false` | `peak` | the same | 13.5 / 25.2 s, 39.1 |
| more spares for an appeal on a busy contract | `appeal_spare=4` | `peak` | the same | 13.8 / 26.1 s, 35.8 |
| a margin in the forecast | `caution=0` | `peak` | the same | 14.8 / 26.8 s, 31.3 |
| | | `third` | 14.2 / 27.9 s, 43.3 | 15.5 / 30.7 s, 35.4 |
| start sure on pages that lately paid | `recall_payouts=0s` | `story` | 12.9 / 25.0 s, 42.3 | 15.0 / 26.8 s, 47.9 |
| read again when sites are out of step | `repeats=0` | `story` | 6 in 100,000 undetermined | 50 in 100,000; p99 0.3 s less |
| find the absent by their seals | `grace=10000` | `peak` | 13.7 / 25.3 s, 36.7 | 14.8 / 26.7 s, 35.7 |
| replace a seat at its deadline | `deadline=1000` | `withhold` | 15.3 / 31.4 s, 43.2 | 16.1 / 67.3 s, 41.5 |
| the bench | `bench_share=0` | `third` | 14.2 / 27.9 s, 43.3 | 15.3 / 30.4 s, 68.9 |
| | | `withhold` | 15.3 / 31.4 s, 43.2 | 14.9 / **28.2** s, 64.8 |
| a spell of a minute | `first_spell=5s` | `withhold` | the same | 15.7 / 33.7 s, 43.1 |
| resume parked hearings at a pace | `most_live=10000` | `outage` | none refused | 9.7% refused |
| the hall refuses when most are far behind | `most_backlog=0` | `overload` | p99 46.3 s | the same |

The last rule makes no difference while nodes are honest, since each refuses by its own queue first. It is for a lying node that
refuses nothing, which the story `swamped` shows and no scenario does.

The bench buys pages, and not always seconds. With it, withholders come back all at once, to a network that has forgotten to expect them.

The rules for a network that is short of processors were [measured on real machines](short-of-processors.md). Some others have no switch, and so no row: waiting three deadlines while most seats are slow, not calling more seats when only the
subject's sources are down, dropping the first text early, and stopping the clock while seals are late. Each has a story in
`internal/hall/testdata` or a test in `internal/lab/sim`, but we have not measured what it is worth.

## How the numbers were chosen

All at 400 validators, `peak`, seed 1003, with 1 s to the log. The scenario's limit on the median is 15 s.

| | p50 / p99 | pages |
|---|---|---|
| no spare seats | 15.4 / 26.7 s | 40.6 |
| spares only on busy contracts and for text, as in the first design | 15.3 / 26.5 s | 42.6 |
| spares in every call | 14.7 / 26.8 s | 46.0 |
| **spares in every call, reading two sites** | **14.7 / 26.8 s** | **43.5** |

**Wrong guess.** We expected the median to follow the models' load, and spent three runs on that. It follows the share of questions
that meet no trouble at all. With 2% of the validators paused at any moment, about one committee of five in eight meets a pause, and
that put the untroubled under half. Seven of eight forgives it. The first design's "urgent" questions then earned nothing, and went.

**Wrong guess.** The judge first read a third site only while its model was under 75% busy, which at the peak was almost never. Reading
the third while any slot is free took about half a second off the median.

**The oldest question is served first,** and not the oldest hearing. Under `overload` at 400, an appeal or a text had gone to the back
of every queue. That one change took the p99 from 66 to 54 s, and replaced a rule that gave appeals a head start.

## Pages that move

The plan left a choice between hearing a story at full strength and reading again, and having each seat give every answer that it
saw. We built only the first, which needs no watching of pages. Against the first design's watching and looking back, at 400
validators with 0.75 s to the log, the story's p99 went from 18.7 to 24.6 s. Some of that is the new rules, whatever the way of
reading: four story claims in five pay, and an appeal now takes up a correction and so opens new windows. We did not separate the two.
