# Where the pages go

**The problem.** A question at the peak put 43 pages before models, and the pages are the bill. We wanted to know which of those
readings bought nothing, and whether a seat could do without them and be as quick and as accurate. All figures are from `sim` with 1 s to the log,
one run each. One seed's p99 moves by about half a second with any change, and its pages by about 0.4.

## The count

We tagged every call with its seat and its reason, at 400 validators, seed 5101. The tags, and the switches of the trials below, were not committed.

| pages a question, by the call of seats | `peak` | `thrifty` |
|---|---|---|
| first hearings, up to 12 seats | 18.7 | 11.2 |
| audits and close calls, 13 to 64 seats | 11.5 | 8.8 |
| over 64 seats, nearly all for ambiguous and borderline claims | 5.1 | 5.3 |
| hearings on wordings, mostly of over 128 seats | 1.6 | 1.6 |
| appeals | 5.4 | 2.5 |
| hearings that were read again | 0.3 | 0.3 |
| **all** | **42.6** | **29.7** |

| the same pages, by the seat's reason | `peak` | `thrifty` | `book` |
|---|---|---|---|
| the quorum of two sites | 32.9 | 26.2 | 4.9 |
| the third site at once | 7.0 | 0 | 1.7 |
| the third, since one was slow | 0.5 | 1.1 | 0.15 |
| the third, since two differed | 0.8 | 1.1 | 0.04 |
| second and third readings of a page | 1.0 | 0.9 | 0.07 |
| pages that had changed, retries and the rest | 0.4 | 0.4 | 0.05 |
| *of all those,* ended after the hearing had let the seat go | 0.5 | 0.4 | under 0.03 |
| *of all those,* the same text and prompt as an earlier reading | 0.5 | 0.3 | 0.7 |

We had expected much waste in readings that came too late, or were made twice. Each is about one page in a hundred at the peak: a call that nobody wants by
its turn was already never made, and one that has begun is already paid for. **Three quarters of the pages are the quorum,** which only
[calling fewer seats](steering.md) can cut. In `outage` about 20 pages a question went to hearings that had grown to hundreds of seats as an outage began, which is also steering's to mend.

## The third site buys seconds, at much the same price however it is asked for

We hoped that a cleverer hedge would give the speed of three readings for little more than the cost of two. In a small model of
one call of 8 seats, which passes at 5 of 5 or 7 of 8, with the scenario's latencies and slips:

| the third site is read | pages | seconds to pass |
|---|---|---|
| at once | 24.0 | 1.55 |
| at once by five seats, and by the others after 1.8 s | 22.1 | 1.71 |
| after 1 s | 22.1 | 1.96 |
| after 1 s if neither call is back, or else after 1.8 s | 19.6 | 2.12 |
| after 1.8 s | 18.8 | 2.24 |
| only if the first two differ | 16.6 | 2.39 |

An early hedge is worse than reading at once. A call that has taken a second has less left to run than a new one has, so the new one seldom wins:
three hedges in five ended after their seat had voted. So we left the hedge alone, and asked instead *whose* seconds are worth buying.

| scenario | who reads the third site at once | pages | wait p50 / p99 | story p99 |
|---|---|---|---|---|
| `peak` at 100 | all needed seats, and all of an appeal (as it was) | 36.9 | 13.9 / 25.6 s | 29.6 s |
| | not those of a small opening call | 33.5 | 14.5 / 26.2 s | 30.5 s |
| | only appeals | 30.3 | 15.0 / 27.3 s | 34.7 s |
| `peak` at 400 | as it was | 42.6 | 15.2 / 27.3 s | 30.7 s |
| | not an appeal's spare seats | 41.3 | 15.0 / 27.3 s | 30.2 s |
| | not the seats of audits and later calls | 40.1 | 15.4 / 27.5 s | 31.7 s |
| `thrifty` at 400 | nobody (as it was) | 29.7 | 16.9 / 34.3 s | 39.1 s |
| | the seats that an appeal needs | 29.6 | 16.7 / 32.0 s | 36.4 s |

The changed rows at 400 also have the two savings below, and their spare seats waited twice as long before a hedge, which we did not keep.
The slowest claims wait behind other claims' appeals, so a second is cheapest there. A seat now reads every site at once if its hearing needs it, and
either it is an appeal or the contract is fast and the model has room. Steering says which seats are needed.

## Two readings that bought nothing

**Every appeal read afresh.** A second opinion must not be the first over again, but it need not differ from another question's second opinion.
Readings are now remembered by the appeal's number. No question sees the same reading at two of its stages, so a slip is no more lasting for it than before, and
the chance that a seat is wrong is unchanged. `book` at 100 validators went from 5.33 pages to 4.97, and its p99 from 19.0 to 18.4 s. `story`, whose pages keep changing, went from 40.8 to 40.5.

**A seat read its pages twice more before it refused every text.** On an ambiguous cause, half of the seats did, to the same end. We guessed that this never helped, and were wrong.
This is `messy` at 100 validators, with only claims that have a text, and no liars. A lone no is one that all of the call's other seats, at least four, contradicted.

| a seat that would refuse every text reads again | pages | p99 | lone noes in 180,000 votes |
|---|---|---|---|
| always | 37.2 | 33.1 s | 450 |
| **only if one of its sites bore a text out, or is in trouble** | 35.0 | 31.8 s | 489 |
| never | 34.9 | 32.0 s | 740 |

The first two differ by about what chance would give. We kept the second, which is the rule for answers too: a seat doubts itself when its sites differ.

## Before and after

These pairs differ only by this page's changes. Steering had by then stopped calling hundreds of seats on a wording, which took most of the second saving.
No run had a wrong answer or a violation.

| scenario, validators, seed | pages | wait p99 |
|---|---|---|
| `peak`, 400, 5101 | 41.0 to 40.7 | 27.0 to 27.3 s |
| `story`, 100, 5202 to 5204 | 41.3 to 40.9 | 25.0 to 25.2 s |
| `worst`, 100, 5202 | 39.0 to 38.8 | 28.9 to 29.1 s |
| `messy`, 100, 5203 | 40.7 to 40.4 | 29.5 to 29.3 s |
| `appeals`, 100, 5202 | 54.2 to 51.3 | 28.7 to 29.3 s |
| `outage`, 100, 5202 and 5203 | 44.9 to 31.5, and 30.7 to 31.0 | 153 to 151 s, and 156 to 153 s |

We take the first `outage` pair for luck, since the second shows nothing. So the seat's side had little to give: about 1% at the peak, and 5% where appeals are many.
We did not try having each seat read one site only, since such a seat is wrong far more often, and the bars assume that it is not.

## The model's queue

Within one application the oldest question went first, so a flood of appeals on old claims took every slot from new questions, and a backlog after an outage kept every slot from
appeals. Each kind now has its own line, and appeals get one start in three while both wait. We count starts and not slots, so that it holds for a model with one slot.

Changing that order upset a trial of the swarm in which 29% of fetches fail. A seat whose sites differ fetches them twice more, and gave up if any of those fetches failed,
though it had the page already. The page now stands as that hearing first found it.
