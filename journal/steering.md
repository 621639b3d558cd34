# What each steering rule is worth

A rule stays only if switching it off makes some scenario measurably worse. Each row is one run of `sim` at 100 validators, seed 7001, at commit 1b6d2fa,
with 1 s to the log: `tallyhall-lab sim --scenario scenarios/peak.yaml --validators 100 --seed 7001 --steer spare=0`. One seed's p99
moves by about half a second with any change.

| rule | switched off by | scenario | with it: p50 / p99, pages | without |
|---|---|---|---|---|
| spare seats in every fast call | `spare=0` | `peak` | 13.9 / 25.9 s, 36.2 | 15.0 / 27.4 s, 31.7 |
| more spares on the busiest contracts | `hot_spare=0` | `peak` | the same | 13.8 / 25.8 s, 35.7 |
| more spares for an appeal on a busy contract | `appeal_spare=4` | `peak` | the same | 13.8 / 26.3 s, 35.7 |
| the seats that a call needs read every site at once | `lean_above=0` | `peak` | the same | 14.7 / 26.9 s, 30.7 |
| but not in a call of over 40 | `lean_above=10000` | `peak` | the same | 13.9 / 25.7 s, 36.4 |
| a margin in the forecast | `caution=0` | `peak` | the same | 14.8 / 26.9 s, 31.4 |
| | | `third` | 14.3 / 26.7 s, 42.3 | 15.5 / 28.3 s, 35.0 |
| find the absent by their seals | `grace=10000` | `peak` | 13.9 / 25.9 s, 36.2 | 15.1 / 26.7 s, 36.2 |
| start sure on pages that lately paid | `recall_payouts=0s` | `story` | 12.8 / 24.3 s, 40.7 | 14.9 / 25.2 s, 44.8 |
| read again when sites are out of step | `repeats=0` | `story` | 53 in 100,000 undetermined | 46 in 100,000 |
| replace a seat at its deadline | `deadline=1000` | `withhold` | 15.5 / 29.3 s, 41.1 | 16.1 / 43.2 s, 40.5 |
| the bench | `bench_share=0` | `third` | 14.3 / 26.7 s, 42.3 | 15.3 / 28.6 s, 60.8 |
| | | `withhold` | 15.5 / 29.3 s, 41.1 | 18.2 / 39.6 s, 43.6 |
| a spell of a minute | `first_spell=5s` | `withhold` | the same | 16.2 / 30.1 s, 40.0 |
| resume parked hearings at a pace | `most_live=10000` | `outage` | none refused, 29.3 pages | 9.8% refused, 64.1 pages |
| the hall refuses when most are far behind | `most_backlog=0` | `overload` | p99 48.1 s | the same |

**Three rules earned nothing on this seed.** Spares on the busiest contracts had gained 0.4 s for 0.8 pages on other seeds, and reading again had cut the undetermined from
50 in 100,000 to 6 on seed 1101. Which templates the busiest places have differs from seed to seed, and matters more than most rules. The limit of 40 on a call saves about one page in
a hundred. They are the first to try without, on many seeds.

The last rule makes no difference while nodes are honest, since each refuses by its own queue first. It is for a lying node that
refuses nothing, which the story `swamped` shows and no scenario does.

These have no switch, and were measured before and after, on one seed each.

| rule | scenario | before | after |
|---|---|---|---|
| the benched come back a few at a time, and not all together | `withhold` at 400 | p99 37.1 s | 32.1 s |
| a wide call is let show its split before a wider one | `peak`, an ambiguous claim | 315 seats | 268 |
| no margin in a call that has no spares | `thrifty` | | half a page less |
| a parked hearing lets its last seats go, and comes back without spares | `outage` at 100 | p99 199 s, 2.3% refused | 155 s, none |
| a true median, marks for being replaced, and no hope in the benched | [`linger`](liars-under-hearings.md#each-attack-again-on-the-finished-rules) | p99 111 s | 39 s |
| a hearing is looked at only when enough votes have come | [a replica at the peak](cost-of-a-block.md#6-looking-at-hearings-and-several-cores) | 1.35 cores | 1.23 |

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

## Seconds against pages

The peak's median sits at its limit of 15 s, and some seeds are over it whatever we do. This is the worst that we have seen, 6002, at 400 validators. The code of a day
earlier gave 15.3 s on it too, with 43.3 pages.

| settings | p50 / p99 | story p99 | pages |
|---|---|---|---|
| `lean_above=16,busy_docket=32` | 15.29 / 27.4 s | 35.2 s | 39.2 |
| with `lean_above=64` | 15.13 / 26.9 s | 33.1 s | 40.8 |
| with `busy_docket=4` | 15.24 / 27.3 s | 33.9 s | 39.4 |
| with `spare=6` | 15.09 / 27.0 s | 33.6 s | 40.5 |
| with `deadline=190` | 15.27 / 27.2 s | 33.9 s | 40.4 |
| `busy_docket=2,spare=6,lean_above=40` | 14.99 / 26.8 s | 32.3 s | 42.3 |

The wait comes before the pages, so we took `lean_above=40` and `busy_docket=8`. We did not take `spare=6`: on a quiet network it calls eight seats where five would do, which is most customers' whole bill.

**What sets the p99** is a text. On the busiest contracts whose answer has a cause in words, a question takes about 4 s more to weigh it, and everyone behind an appeal waits for that too. In a story
whose cause is being corrected it takes two tries and 15 to 25 s. Weighing the text during the appeal window would hide that, but the answer would be accepted before it was whole. We did not build it.

## Pages that move

The plan left a choice between hearing a story at full strength and reading again, and having each seat give every answer that it
saw. We built only the first, which needs no watching of pages. Against the first design's watching and looking back, at 400
validators with 0.75 s to the log, the story's p99 went from 18.7 to 24.6 s. Some of that is the new rules, whatever the way of
reading: four story claims in five pay, and an appeal now takes up a correction and so opens new windows. We did not separate the two.
