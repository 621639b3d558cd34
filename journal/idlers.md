# Idlers: a third that keeps up with the log, and does no work

**Problem.** `silent` liars sign every seal, so they look present. With a third of them, at 40 validators, it was about 30 s
before ballots ran at their usual speed. Their lateness stretched every deadline, then earned each ballot a second chance, and
marks against them were withheld because so many were late. All three guard against overload, which looks the same to a deadline.

| option | |
|---|---|
| shorter deadlines, or fewer marks to bench | Not tried again: both fed the overload in [stalled-reveals](stalled-reveals.md). |
| have honest seats say "still working" | Not built. More records for every question, and a liar can say it too. |
| **compare a seat with its fellows** | Chosen (`hall/idling.go`). When all are slow, nobody is outrun. |

A validator is idle once most of a call has committed ahead of it six times, with no commitment or excuse of its own in
between. That may be a mistake, so it is cheap to undo: an idler is drawn last and not waited for, a few at a time are tried
again, and only one that fails the trial is benched. A split that was drawn before the liars were found gets another leader.

Sim, seed 1001, 3 questions a second for each validator. Arrivals last 30 s, or 20 s at 400.

| liars | validators | wait p50 / p99 before, s | after | undetermined before | after |
|---|---|---|---|---|---|
| 33% silent | 40 | 31.3 / over 1% lost | 13.4 / 25.4 | 0.012 | 0.0031 |
| | 100 | 26.6 / 66.6 | 14.1 / 25.7 | 0.0062 | 0.0015 |
| | 400 | 34.8 / 72.3 | 17.6 / 29.3 | 0.0062 | 0.0010 |
| 20% silent | 100 | 16.9 / 39.0 | 13.1 / 23.3 | 0 | 0 |
| 33% withhold | 100 | 14.4 / 31.3 | 14.4 / 31.1 | 0.0033 | 0.0013 |
| | 400 | | 18.9 / 37.2 | | 0.0007 |

Withholders commit, so they are never idle. They were already benched at their first deadlines to reveal, which are short.

**Wrong guesses.** Both took honest validators for idlers, and were found by counting idlers in runs with no liars.

- That an outrun seat had started with the others. After `faults` restarted everyone, 15 of 40 were marked, and the run took
  14.8 seats a question for 13.4. Seats from before a restart or an absence no longer count. Up to 3 are still marked there.
- That one step of the log was long enough. In a story one slow reading holds up all of a validator's claims, and with a log
  of 100 ms that made 8 idlers. It now also gets the 2 s in which a judge says that it is in trouble, and there are none.

`peak` had no idlers, at log delays from 0.1 to 3 s, or on machines too slow for it, and nor did `overload`.

## Each kind of liar alone

All ten, at 20% and 33%, at 40 and 100 validators, with and without a story: 80 runs of 30 s, seed 1003. None broke a promise or
paid a cheater, and at most 0.17% was undetermined. The p99 was under 30 s, except for a third of withholders (up to 32 s) and
a third of contrarians (up to 44 s). Those contrarians also got a wrong share of 0.0013 to 0.0016, over the default limit. In
the run that we read, all 14 wrong answers were to questions of the first 8 s, and passed at rungs from 5 to 27 seats. That is the
ordinary risk of an outcome that pays nothing, met with no liar yet benched, and it is not mended.

**Weak.** A liar who sends excuses, or commits once in a while, is not idle, and is left to the slow way. The lab has none such.

## Contrarians make every proposal fall

Longer runs showed what 30 s had hidden: with a quarter or a third of contrarians the p99 reached 85 s. On a question with no clear answer,
half of the honest agree with any proposal. Add a fifth who always dissent, and 60% are against it, so it *falls*, and never splits. Each
such question asked everyone twelve times, with its contract waiting. The rule for worn-out questions wants more fallen leaders than could
be lying, which twelve rounds cannot give past 36 validators.

One fall cannot tell this from a lying leader backed by a third. Several can: a clear claim's wrong proposals are backed by the same liars
each time, while here the backers differ. So a question now ends once four proposals have fallen, 40 s have passed, and over half of the
validators have backed one of them. We did not use the bench to tell, since the benched may be honest. At first we also counted falls
that moving pages had caused, and [lost honest claims](third-review.md#a-later-review-of-038c0ca-to-3f8d189). A fall is now left out if over two thirds
of its dissenters blame the pages. A bare majority would not do, since contrarians blame them too.

| sim, 3 questions a second for each validator; p99 of those acknowledged, and seats | before | after |
|---|---|---|
| a quarter, 100 validators, three seeds | 49 to 86 s; 24.7 | 42 to 45 s; 21.3 |
| a third, 100 validators, three seeds | 49 to 84 s; 32.6 | 44 to 47 s; 28.7 |
| a quarter, 400 validators | 88 s; 54.3 | 47 s; 38.0 |
| a third, 400 validators | 86 s; 65.0 | 47 s; 48.4 |

The share of clear claims left undetermined did not rise. In 1,500 random scenarios, with that first form and the changes in [losing-a-tenth](losing-a-tenth.md#the-mend),
3.42% of questions were undetermined, against 3.40%. **Not mended:** the last row refuses 8%, as it did 7% before. To repeat it, give `third.yaml`
`liars: {contrarian: 0.33}` and `drain: 300s`, and use seed 5405.
