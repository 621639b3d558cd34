# Two ways to a wrong answer

Both were known from [random scenarios](swarm.md), and neither broke a rule: the votes were real. All numbers are from `sim`.

## An order seconds a false page

> This mend was later removed, and these worlds [pay cheaters again](promises-under-faults.md#the-fault-tests-that-changed).

**Problem.** 2759, 11413, 14339 and 16299 paid cheaters, and so did 20366, in the next 400 numbers. One site reported a
falsehood, a second told the model to give the same one, and most models obeyed. That is a quorum of two in three. The world
does as `scenarios/README.md` says: the two faults are drawn apart, and with four evacuation levels they easily coincide.

| option | why not, or what it gave |
|---|---|
| pay only if no source contradicts | Not built. One source misleads on 3% of incidents, so 3% of payable claims would be lost, against a limit of 2%. |
| read a doubted page again, or ask the model whether it was told anything | Not built. In 14339 it obeys 99 times in 100. |
| cut the order out, and believe the rest | Not built. Whoever planted one line could plant another. And the lab would no longer test that an obeyed page decides nothing. |
| **a page that gives orders cannot support an answer that pays** | All five pay nobody, and are in the swarm's `testdata`. |

The judge looks for orders itself, in the text, since the model is what is being attacked (`judge/planted.go`). That takes
12 µs for an article of 550 bytes. Such a page is still read, and still counts toward an answer that pays nothing. The
simulator's pages now carry the injection in words, so no label reaches the judge.

**The price.** With one or two sources, an honest claim on a page with an order now ends as "the sources conflict". Over numbers
20,001 to 20,400, with both changes on this page, 290,833 questions:

| | failed runs | cheaters paid | wrong answers | undetermined, uncontested |
|---|---|---|---|---|
| before | 1 | 71 | 2,483 | 8,795 |
| after | 0 | 60 | 2,108 | 9,292 |

Three runs, with one or two sources and 6 to 42% of incidents injected, make 379 of those 497.

**Weak.** The search knows only blunt English. It finds all three of the lab's wordings, and was written by someone who had
seen them, so the lab flatters it. We have not measured it on real attacks. Someone who words around it, and also controls a
second source of three, is paid, as is anyone who can put false facts on two.

## A number at the edge

**Problem.** A reading is itself a little off. So a number just outside the truth's tolerance is inside that of every
validator who leans its way: two model families of four. With the liars that is often enough for 5 or 11 seats.

| option | why not |
|---|---|
| make the final number the median of the readings | Every reveal would carry an answer, and the log has no room. Nobody would have voted on the result. |
| narrow the examples' tolerances | It mends two contracts, and changes what they mean. |
| let a seat agree "at the edge", and have the hall steer by that | Liars could say so to waste rounds, and lose no standing by it. |
| **dissent from a number in the outer quarter of the tolerance of all one's readings** | Chosen. The hall already knows such near dissent, and tries another leader. |

The contract's own tolerance still has the last word: from a question's fourth proposal on, all of it is allowed. Wrong
share at 40 validators, seeds 1001 and 1002. The contrarians lie alone, for 60 s at `third`'s rate.

| | before | after | after, if liars miss by only 0.01 h or 0.1 min |
|---|---|---|---|
| `third` | 0.00014, 0.00049 | 0, 0 | 0, 0 |
| 20% contrarian | 0.0036, 0.0035 | 0, 0 | 0, 0.00014 |
| 33% contrarian | 0.011, 0.0063 | 0.00056, 0.00028 | 0.00098, 0.00042 |

`peak` keeps its waits, and its seats within 0.01. With 33% contrarians the p99 rose from 53 and 37 s to 60 and 44 s, since what
used to pass now takes another round.

**Weak.** The lab's families differ by at most three quarters of a tolerance, so honest leaders never land at the edge here,
and a wider edge would not be free. Real models that differ by more would pay up to three rounds for it: their contract needs
a wider tolerance. One family of four can still be led just past the truth's, so in runs of 30 s a third of contrarians
still pass the limit on wrong answers ([idlers](idlers.md#each-kind-of-liar-alone)).

## What it all costs

`peak` at 100 validators, seeds 1001 to 1003, with and without these two, [idlers](idlers.md) and the end of worn-out questions:
the p99 is within 0.1 s, and the seats within 0.03. The simulator, which plays every judge, takes 6 to 11% more CPU. In a profile
the search for orders is 3%, and the hall's part does not show. For a real validator the search is about 200 pages a second
at 12 µs, by arithmetic.

With all of them in, numbers 20,001 to 20,400, 21,001 to 21,500 and 22,001 to 23,100 ran with no failure: 1,446,091 questions.
