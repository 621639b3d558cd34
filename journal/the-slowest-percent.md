# The slowest 1% at the peak, and the bill

Figures are from `sim` among 400, one run each. A *full* run is the whole of `peak` on seed 9101, with 0.5 s to the log. A *tenth* is the same at `--rate 200`.
A p99 moves by about 0.3 s under any change. No bar moved.

## Where the time went

A full run at 231cc3b5 had a p99 of 20.8 s. Two thirds of the slowest waited behind an appeal on a busy contract, which holds it for up to 11 s, or 13 if there are two.
A question takes its position when it is accepted, so its own slowness adds to that. A "no" was accepted in 4.1 s, a text in 6.8, a payout in 7.7, and a payout with a text in 10.3.
The windows and the appeals' timing are fixed, so those last three were the target.

| full runs | p50 | p99 | story's p99 | seats | pages | a payout, and a text, accepted in |
|---|---|---|---|---|---|---|
| before | 11.0 | 20.8 | 22.2 | 17.8 | 42.9 | 7.7, 6.8 |
| hints, five seats for a quiet "no", and wider races | 11.0 | 19.5 | 20.9 | 16.8 | 41.1 | 6.2, 5.6 |
| and third sites where they count | 11.1 | 18.7 | 20.8 | 16.5 | 42.9 | 5.5, 5.4 |

## Hints

| tenths | p99 | accepted, p99 | seats | pages |
|---|---|---|---|---|
| none | 18.7 | 10.5 | 17.6 | 46.0 |
| two hints that it pays start the sure count | 18.2 | 9.6 | 17.4 | 45.7 |
| and the leader's text is weighed beside the count | 17.8 | 9.2 | 17.6 | 46.0 |
| **the same, on one hint** | 17.6 | 8.9 | 17.7 | 46.3 |
| two hints, and no spares on quiet contracts | 18.2 | 9.6 | 16.1 | 43.0 |

No count reads a hint, so `verify` is as it was. The early hearing on a text is the very one that the question would have called, and the question joins it by the old rule.
Only the first seat's text goes early. Taking the quickest of five would gain about half a second more, but liars need not read, and would nearly always be the authors.

The first trial sent the leader's whole wording, which holds its numbers. A lazy seat could have copied it. Now each other field is a constant.

A liar that votes to pay and hints so wastes about 30 seats for one mark. Under the bench's 5%, a third could add about five seats a question. That is reasoned: the lab's liars give no hint with a lie.

## Where spare seats and third sites go

Spares on a quiet contract's "no" were 1.5 seats and 3 pages a question, for 0.4 s. They went, since every node pays for a seat. In a large count, a spare that reads two sites is seldom in time to help.
So payouts, texts and busy contracts now read three, and have fewer spares. On a minute at 400 a second, with the models as full as at the peak:

| | mean time to accept a payout | seats | pages |
|---|---|---|---|
| before | 5.76 | 17.2 | 43.2 |
| they read three sites | 5.34 | 17.3 | 45.9 |
| and a large count closes when it lacks a twelfth | 5.26 | 17.5 | 46.1 |
| and fewer spares, and the rest read three only with more room | 5.27 | 16.4 | 43.6 |

Closing early was not kept, since it gives a hearing votes in more blocks. The last full run above had it. A deadline of 190% in place of 250% gained nothing, and cost half a seat.
An appeal's comparisons are raced three at once, and begin as each site is read. Such an appeal went from 4.5 s to 4.0.

**Wrong guess.** We expected that dropping spares and waiting 2 s longer, once three fifths of the budget is spent, would undo the growth of seats on crowded machines.
It saves 1.5%: 20.6 to 20.3 with a p99 of 33.4 s against 30.6, and 19.8 to 19.5 with no gain in the p99. Most of the growth is the bars, which rise as validators are drawn last.
Doing so always saves 9%, and costs 0.9 s.

## Pages

- **`thrifty`** reads its third site after twice the usual latency, and not 1.5 times. A seat reads 2.15 pages where it read 2.31. Only 0.15 a seat is left to cut, which is 2 pages a question, so 28 needs fewer seats.
- **`book`** went from 8.0 pages to 6.5, and its p99 from 19.6 s to 20.9. Under a `max_age` of 30 s or more, few questions wait for a hearing, so seats read two sites and have no spares.
  Half of what is left is the sure count that a "no" needs when it joins a hearing.

## What stands in the way of 17 s

A question on a busy contract, behind one appeal, takes about ten trips through the log. So each 0.1 s a step is about 1 s at the p99.
One ambiguous claim in fifteen passes by luck. If it is appealed on the busiest contract, that alone is a sixth of a run's slowest.

## The shared scenarios among 400

These have the default 1 s to the log, and seeds 9102 to 9105. They were run at different points of this work, and not again at its end.

| whole runs | p99 (limit) | pages (limit) | the checker |
|---|---|---|---|
| `peak` | 25.9 (30); p50 14.7 (15); story 28.7 (35) | 42.7 | off |
| `thrifty` | 31.8 (35) | 29.8 (30) | off |
| `book` | 20.9 (25) | 6.5 (8) | off |
| `stealth` | 36.7 (45) | 31.9 | off |
| `wronged` | 35.4 (40) | 41.3 | no violation |
| `targeted` | 35.6 (40) | 40.0 | two false alarms |
| `outage` | 161 (200) | 46.7 | no violation |
| `appeals` | 35.4 (55) | 75.1 | no violation |

All their other limits were kept. `withhold`, `third`, `brownout` and `messy` kept theirs at `--rate 150`, with the checker off. The rest were not run.
No honest validator was benched in any of these, with liars or without.

In `targeted`, the checker called two claims clear that had ended as splits. In their first readings 27 and 31 honest seats had differed. It had looked only at the second, whose 26 and 49 honest seats were alike by chance, but for one.
For a confirmed split it now goes by each honest seat's latest vote in the two readings, unless more than one dissenter has come to agree. That run was not repeated with the mended checker.
