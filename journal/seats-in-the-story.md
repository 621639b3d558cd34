# Seats in the story

## The problem

Among 400 real validators, the p99 of `peak` was 15.4 s before the story, and 21 to 30 s in it. The longer step explained under half of that.
[Earlier trials](the-tail-of-machines.md) among 100 had been too mild to show the rest.

**The simulator was not too mild. The network was too small.** The whole of `peak` among 400, with `--loop real`, gave a median of 13.3 s and a p99 of 26.7 s. The real run on busy hosts had 13.5 s and 26.8 s.
Among 400 a sure count has more seats and an ambiguous claim has far more, so the models are full. The busiest contract also has four times the traffic.

We followed each question's critical path in that run, through any question that it waited behind.

| seconds | the median | the slowest 1% |
|---|---|---|
| to the log, and the draw's seal | 1.2 | 1.4 |
| readings that were repeated | 0 | 1.9 |
| the first hearing's calls before its last | 0.4 | 2.9 |
| its last call, until commitments closed | 3.8 | 5.2 |
| its reveals | 1.0 | 2.0 |
| the hearing on its text | 0.1 | 2.9 |
| the appellant's delay, and filing | 0.4 | 1.8 |
| appeals | 0.8 | 8.3 |
| windows | 4.7 | 2.9 |
| the last block, and the proof | 0.9 | 1.4 |
| **in all** | **13.3** | **30.8** |

No hearing waited for credit, there or in the real runs. Three quarters of the slowest had an appeal on their path. A third had a text, though texts are a tenth of the traffic. Their stories showed four things.

- **The models were full, and any queue took away all spare seats, third sites and reading ahead.** Calls come a block at a time, so a model that is nearly full always has a short queue.
- **A hearing on a text had five seats,** among them the very seat that its subject's hearing had already given up on. So one missing validator was waited for twice.
- **Replacing a slow seat fed on itself.** A queue made lean seats overdue, and their replacements lengthened the queue.
- **Each correction in the story set off a burst of seats.** A divided count grew from 35 seats to about 125, to outvote those that had seen the old pages.

## The thin story

That run takes 25 minutes of CPU and 14 GB, three quarters of it in the judges, whose profile is flat. So the trials used `scenarios/extra/thin-story.yaml`, which takes a tenth of that.
It has 400 validators, a quarter of the traffic and of the slots, and a story nearly throughout. `--loop thin=4` charges each record four times. The trials also had `apply=60ms,work=0.22`, for halls that were about to become cheaper.
With 96 slots a model's load varies more than with 384, so it probably overstates queues.

One slow appeal on the busiest contract can move a run's p99 by half a second. So the tables give a *smoothed* p99, which pairs each question's time to acceptance with every later wait in its class.
Each cell is one run. The trials and the trace are on the branches `seats-lost-trials` and `seats-lost-texts`.

## What was kept

No bar moved.

| on the thin story | seed | p99 | seats | calls | pages |
|---|---|---|---|---|---|
| before | 2 | 20.0 | 17.3 | 48.5 | 42.6 |
| calls are cancelled | 2 | 18.8 | 17.8 | 52.2 | 45.9 |
| and the budget is frugal later, and a short queue takes away nothing | 2 | 18.8 | 17.9 | 52.5 | 46.0 |
| that, and lost spare seats are made good | 2 | 18.6 | 17.8 | 52.2 | 46.1 |
| that row's base, and quiet payouts are lean, and large calls seldom read a third site | 2 | 19.2 | 18.0 | 50.2 | 43.4 |
| | | | | | |
| before, once seats [revealed ahead](revealing-ahead.md) of their halls | 1, 2 | 20.0, 19.4 | 17.6, 17.2 | 48.3, 48.6 | 43.0, 42.5 |
| **all those, with the longer deadline, and texts that grow with their subjects** | 1, 2 | 18.7, 18.0 | 17.9, 17.6 | 50.6, 50.2 | 44.1, 43.6 |
| | | | | | |
| the same, once the log's waits were shorter | 2, 3 | 17.6, 17.4 | 17.7, 17.2 | 50.4, 50.4 | 43.9, 43.3 |
| pages that were lately clear are read again | 2, 3 | 17.5, 17.2 | 17.0, 16.6 | 49.5, 48.7 | 43.0, 42.6 |
| **and that reading is urgent** | 2, 3 | 17.3, 17.1 | 17.1, 16.6 | 49.8, 49.0 | 43.4, 42.6 |

The longer deadline and the growing texts were not run by themselves. On seed 2, the row with both had a leader's race too, which was then dropped.
With them, one text in 20 on a quiet contract took over 8.7 s to be accepted, where it had been 9.7 s. In the story that was 9.6 s for 14.8.

**Cancelling.** A seat votes on two sites, and its third call runs on. Such calls, and those of spare seats, hold about a fifth of the slots. They are now cancelled once four fifths of the slots are wanted.
An earlier trial gained 0.4 s, and was dropped since a provider may not free the slot, and the call could not be billed. A provider that does not free it refuses the next call, and the judge learns a lower limit, as it always has.
The call is billed for its prompt, by estimate. It still counts as a page. The freed slots go to third sites, so cancelling alone costs over three pages a question, and the rest of this work had to win those back.

**Lean payouts.** A third site saves a count about a second, whatever its size. That costs 4 pages in a count of five, and 35 in a sure one. So a quiet contract's payout reads two sites, if a hint has called it promptly.

**A longer deadline for lean seats.** A seat that is merely slow answers within about a second more, and a new one takes nearly three. A pause is found by its missing seals, and needs no deadline.
Our first version always waited longer, and `TestPastFailures/silent-liars-use-every-second-1105` failed: each of five readings took 20 s in place of 12. So it now holds only while few seats miss their hearings.

**Reading again sooner.** A divided count was read again only if most seats saw their own sites out of step. But if the same pages have just passed a sure count, that is as good a sign. Such a claim now takes about 73 seats, and no longer than before.
The last two rows did that for appeals too. A story in the hall's tests showed that this spends one of a payout's three rounds whenever its appeal is divided, so it is now only for first hearings.

## What lost

These are on seed 2. Each is against a run that differed in nothing else, unless it says so.

| trial | p99 | pages | |
|---|---|---|---|
| models with twice the slots | −1.1 s | +0.7 | so that was the most left to gain from queues, after cancelling |
| hosts that steal nothing (seed 1, not smoothed) | −1.9 s | −1.4 | before seats revealed ahead of their halls |
| a deadline of 180%, for 250% | +1.3 s | +2.3 | |
| a late validator's seats are replaced after 0.5 s, for 3 s, and no call is put off | +1.2 s | +1.5 | |
| a validator is late after 0.5 s, and its seats are awaited for 6 s | 0 | 0 | |
| the leader of a text reads each site twice, and comparisons are raced three at once | +0.2 s | 0 | 1.7 more calls a question |
| the same on busy contracts only, and fewer calls are put off | +0.5 s | +0.4 | texts on those gained 0.1 s, and all else lost 0.3 |
| urgent work has a head start in a model's queue, and is not made lean until that is longer, with three racers | +0.6 s | +1.8 | the lean seats became overdue |
| late or busy appeals read each site twice, with half the spare seats | | | with the trial of texts. Appeals on busy contracts took 0.16 s *longer* |

**Wrong guesses.**

- **We kept trying to buy the tail with more calls.** Near full models, 1% more calls adds about 0.1 s to every hearing. All that gained took calls away, or freed their slots.
- **We thought that an appeal waits for its models.** Spare seats serve it better than racing does, since they also cover for halls that lag.
- **We thought that reading two sites would free a third of the slots.** Once the third call is cancelled, it frees about a tenth.

## Reasoned, and not built

- **A quicker hedge in the SDKs.** One ask in 50 goes to a paused node. To ask another after 1.5 s, and not 3 s, would save those 0.8 s on average, and about 0.05 s of the p99. In a slow spell it would send many questions twice.
- **A lean seat fetches only two sites.** That would save about 14% of the fetches, or 2% of a validator's CPU, and cost each seat about 0.1 s. But a policy remembers which named pages its seats fetched, and would miss some.
- **The second seat's text is weighed if the first seat is late.** The count would have to take a text that is not the first agreeing seat's, and liars would be the authors more often.
- **A cheaper seat.** In a real validator's profile, parsing pages is 5.6% and parsing replies 1.8%. No part of either has over 0.6%, and we left them.
