# Counting tokens, when a third of the counters lie

## The problem

A question put about 43 pages before models, and its asker could not see that. Only each validator's own metrics counted tokens. We wanted a
figure for each question, application and validator, and a cap. A cap is on the log, so it must rest on what validators say there, and a
third may lie. If they can inflate a bill, they can shut an application out with its own cap. If they can zero it, the cap is no use.

## What we tried

`go test ./internal/spending -run Liars -v` draws five seats of 400 for each question. A seat reads two or three pages of 1,600 tokens, except in the
quiet watch, where 98% have read them before. Each cell is the figure as a share of what was really spent.

| load | liars | seats × each hearing's median | each hearing's reports, under a ceiling | all validators' totals, under a ceiling |
|---|---|---|---|---|
| 10 questions | none | 0.98 | 1.00 | 1.00 |
| | inflate | 7.10 | 7.96 | 1.75 |
| | say 0 | 0.79 | 0.65 | 0.65 |
| 1,000 questions | none | 0.99 | 1.00 | 0.99 |
| | inflate | 12.02 | 2.51 | 1.47 |
| | say 0 | 0.75 | 0.69 | 0.67 |
| 50,000 questions | none | 1.00 | 1.00 | 0.99 |
| | inflate | 13.81 | 2.50 | 1.04 |
| | say 0 | 0.72 | 0.67 | 0.66 |
| a quiet watch | none | 0.00 | 1.00 | 0.99 |
| | inflate | 646 | 77.7 | 1.40 |
| | say 0 | 0.00 | 0.66 | 0.65 |

**A hearing's median was our first guess, and it is wrong twice.** Liars hold three of five seats one time in five, and then name any
number; the table holds them to 250,000 a seat. And where most seats have read the page before, the median is zero with no liar at all.

**No statistic of one hearing can do.** Five seats are too few for "under a third" to hold. We doubt four fifths of a hearing's reports (with two thirds, 2.50 was 4.37),
and use the result only to show a question's cost.

**The bound does hold among all validators.** So each reports a running total for each application, in a record of its own, and the bill is their sum, with each held to
the 134th largest and a leeway. That also counts what no reveal could carry: seats that gave up, or were let go, and replies that came after the vote.
A running total can be lost, repeated or reordered with no harm. Without the leeway, a bill would be zero until a third of the network had sat. With it, every liar could claim
it from an application that asked once, so only those who have had a seat are heard.

Liars who say 0 take their own third off the bill. We cannot tell them from liars who really read nothing.

## Smaller choices

- **Tokens ride on the reveal,** in two varints, usually three bytes. On the commitment they would hint at the answer, which is padded to prevent just that.
- **The hall's part** is an append for each vote, into room that was made when its seat was called. With the question's sum that is 25 ns a seat, and one allocation a call
  (`-bench ASeat`). Settling one application's bill takes 55 to 72 µs, at most once a block, for at most 64 applications.
- **The refusal is 402, and not 429.** The SDKs believe a 429 from two nodes and send a batch's rows again until their time is up. Neither suits a refusal that lasts a month.
- **Open questions hold back part of the cap.** Reports take seconds, and one request holds 500 questions.
- **A cap does not stop watches unless its owner says so,** since a missed incident falls on the holder.

## Against a running network

On 22 real validators with stub models, the bill for 40 questions was 603,497 tokens, and the validators' own metrics, which also count probes, had 603,596.

| | `contract try` | measured |
|---|---|---|
| calls for a question that pays nothing | 15 | 15.0 |
| calls for one that pays | 48 | 46.9 |
| calls in a minute, for a watch that checks every 5 s | 69 | 62 |

The questions' own figures first added up to 11% under the bill. A seat votes once two sites agree, and often reveals before its third call is back. It now allows for calls that are under
way, and the sum is within 0.1%. We also first predicted 42 calls for the watch, having told it that the pages changed once a minute. They changed twice.

## Long answers

An application's own site can give every seat a different 2 kB answer, and those bytes had no price. Charging each long vote to the application would let liars, who can write long
votes on anyone's question, have it refused. So the same rule serves: it has a debt with each validator, and the debt that counts is the largest that a third cannot have caused.
In `TestAttackFillingTheLogWithLongAnswers`, 600 such questions on 40 validators have the application refused for 23 blocks. When only the liars do it, it is never refused.
