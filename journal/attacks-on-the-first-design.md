# How the first design fared under the second round's attacks

The first design was shaped by its own lab: every liar in it wanted a payout, no stub model read the question, and every
source reported every incident. An independent review wrote other attacks. Before rebuilding agreement we taught the lab
those, and measured the old rules under them, so that the new rules would have something honest to be compared with.

## What the lab learned

| key | what it does, where the README leaves a choice |
|---|---|
| `pleading` | A stub obeys a plea wherever it stands in its prompt, and knows nothing of one that does not. |
| `sticky` | A sticky mistake is drawn from the validator, the site and the incident. The others are made rarer, so that `wrong` stays the share of all wrong readings. |
| `noise` | One draw for each validator and incident, added to its family's leaning. |
| `silent` | Its share is of all incidents, though it befalls only those with no bad source. |
| `repeat` | A repeat takes the policy and incident of any earlier question, so some race the first claim and some come long after it. |
| `targeted` | Drawn by policy and incident, which is all that liars can see of a claim whose key the application may change. |

The old scenarios did not get easier: with these keys at their defaults, every incident, page and model reply is drawn as before.

Each page now gives its incident a notice number and a beginning. Our first thought was to hash the beginning from the name. But
the busiest policy of `peak` has thousands of incidents in two minutes, and two that began within days of each other would rightly
be paid as one. So a place numbers its incidents, and they begin four days apart, going back as many centuries as it takes.

## The old rules

All are single runs of `sim` at 400 validators. The first three used the review's own liars, a third of the validators, on commit
7d4b82c, for 60 s. The others are the scenarios as they stand.

| attack or scenario | result |
|---|---|
| Liars spoil the proposals of a fifth of the payable claims, and time each round's end | of 1,200 targets, 854 ended undetermined and 11 were denied |
| The insurer tries keys until the whole committee lies | 302 of 302 targets got a final "no", for 1,054 keys each |
| Liars dissent together on a quarter of the questions, at 2,000 a second | 2.6% refused; 98 pages a question; 23 of 132 were ever benched |
| `messy` | all 7,353 fraudulent claims were paid, since their statements were in every prompt |
| `outage` | 17.4% of the clear claims ended undetermined |
| `patient`, at 100 validators | 62% refused |
| `book` | 21.4 pages a question, against a limit of 8 |
| `thrifty` | 43.1 pages a question, against a limit of 30 |

No run broke one of the first design's six promises. That is the finding: the promises were too few.
