# A cheaper hall

## The problem

Among 400 real validators, blocks ran away, and 75,000 questions came to be open. Steering was then 12% of a validator's CPU and half of its serial time, and the collector took 11%.
Each open question added 18 kB to the live heap. The aim was half of the CPU and of the serial time for each question, and 4 kB. This page is about the kernel, steering and the count.
[Two](flat-kernel.md) [rewrites](counting-ahead.md) had stopped at a flat profile.

## How it was measured

`BenchmarkQuestion` replayed two logs of `peak` among 400. The *open* log has 79 blocks in 20 s and 31,000 open questions. The *backlog* log has 11 blocks and 70,667 open.
The builds replayed them with the seals' roots forced and the old pad, so one log served them all. Every build had to give the same sum over its answers, positions, payments, heights and duties.
The machine was busy, so builds ran side by side and changed cores several times a second. Compare figures only within a row.

## What each change gained

Each figure is new over old, from one run side by side. Copies of one build differ by up to 6%, so a single figure near 1 shows nothing.

| change | log | serial time | all CPU |
|---|---|---|---|
| A short hidden vote is its own commitment. Rows are smaller, a look makes no second survey, and forecasts count by table | open | 0.90, 0.96 | 0.94, 0.95 |
| | backlog | 0.98, 1.02 | 0.97, 0.98 |
| A question reaches its docket through a folder, an answer's window sets one timer, and a matter is made only where it is needed | open | 0.91, 0.99 | 0.94, 1.00 |
| | backlog | 0.93, 1.01 | 0.99, 1.02 |
| Memory is fetched in a pipeline, every cheap question is counted ahead, and room for votes is taken late. Then a survey reads only the seats that have yet to reveal, and adds stances up by the word | open | 0.89 | 0.98 |
| the survey alone | open | 0.94 | 0.99 |
| Fetching makes no check for nil, and a wide hearing's seats are found by a table | another, with 40,000 open | 1.00 | 0.98 |
| **all but the last, with the work on signatures, the shelf and the books that had come by then** | open | **0.72, 0.77** | **0.81, 0.85** |
| | backlog | **0.69, 0.74** | **0.82, 0.83** |

The pad now takes one block of SHA-256 and not two. These runs leave that out, and an earlier profile gave it 2 µs a question. The live heap on the backlog log fell from 856 to 754 MB.


## Where it stands

**The aim of a half is missed by far.** These are whole replicas, with all the work on the kernel, [the rest](keeping-for-less.md) and the log's format (`a4a769a2`). Each build recorded its own log.
They ran by turns, four times each, on two cores of an AMD machine that ran nothing else. Figures are µs, as the median and the range.

| log | | fe2fbafc | now | ratio |
|---|---|---|---|---|
| the usual one, seconds 40 to 60, with 31,000 open; for each question | CPU | 232 (218 to 305) | 206 (183 to 223) | 0.89 |
| | serial | 74 (68 to 101) | 62 (55 to 64) | 0.84 |
| a log delay of 1.5 s, seconds 50 to 90, with 42,000 open now; for each question that ended | CPU | 243 (227 to 303) | 194 (169 to 208) | 0.80 |
| | serial | 81 (74 to 102) | 65 (56 to 69) | 0.81 |

The ranges of the first row overlap. With the longer delay, clients send questions again, and the benchmark counts each copy as a question: 188,765 then, and 150,539 now.
Its own figure for each of those did not move (125 and 126 µs). About 97,000 ended in both logs, so the table divides by those.

**No log of today's rules has 75,000 open.** Under `-loop rules4` there are 33,810, and with five slower variants of it at most 52,328. The steps are fewer, and the door now refuses questions when they are long.
In the log with the most, only 20,710 were taken while 26,830 ended. In the backlog log of `10f77a56`, 45,589 were taken and 26,644 ended, so a question there had done much less of its work.
For each one taken, today's build used 253 µs (217 to 367) against 165 (158 to 175), and 91 µs of serial time against 62. For each that ended, it used 195 against 282. Neither compares like with like.
The only fair figures for a large backlog are those of the one log above.

Instructions were not counted again, so no cause has a budget in them yet. At fe2fbafc a question's seats took 96,000, its votes 120,000, its looks 123,000, its verdict 30,000 and its docket 28,000.

## What the looks were

A *look* is steering's visit to one hearing. On the open log a question had 7.9 of them, which took 58 µs on a busy core.

| a look that | for each question | µs each |
|---|---|---|
| makes the first call | 0.9 | 9 |
| makes no move, in a hearing of over ten seats | 1.4 | 6 |
| makes no move, in a smaller one | 0.9 | 2 |
| only closes commitments, in a hearing of over ten seats | 1.0 | 7 |
| only closes them, in a smaller one | 0.8 | 3 |
| brings a verdict | 1.0 | 14 to 28 |

A wide hearing had a look in nearly every block. Once its commitments could reach a bar, each later one brought a look, only to be closed. And any dissent had every reveal bring one.
On the backlog log, nine hearings in ten also got a whole forecast, only to be told to wait for credit.

So a hush can now say two more things. The kernel closes commitments as they come, while no passage or text has to be asked for. And it *watches* the count: a reveal brings a look only if it adds dissent,
decides the count, or shows that the count must be sure. Seats are timed as their votes are taken, since a look may no longer see them. That also shrank a seat's row from 32 bytes to 16.

In one run of `sim` at a log delay of 350 ms, the looks fell from 8.2 to 7.0 a question. Taking votes and steering took 0.94 of their time there, with every validator's duties to hand out.
We had reckoned on sparing a third of the looks.

This changes results a little, so waits and seats were checked at the same delay. Each figure is before and after.

| | wait, p99 | accepted, p99 | seats a question |
|---|---|---|---|
| `peak` among 400 at 300 a second, seed 4101 | 16.97, 16.71 | 8.47, 8.29 | 16.4, 16.3 |
| seed 4102 | 16.38, 16.33 | 8.09, 8.15 | 16.8, 16.8 |
| seed 4103 | 16.77, 16.62 | 8.21, 8.24 | 17.4, 17.1 |
| seed 4104 | 16.58, 16.39 | 8.27, 8.21 | 16.4, 16.6 |
| `third` among 100, seed 1 | 19.0, 19.5 | 10.4, 10.0 | 21.6, 21.9 |
| seed 2 | 19.7, 19.1 | 10.5, 9.9 | 20.0, 20.2 |
| `stealth` among 100, seed 1 | 20.5, 22.2 | 12.7, 12.4 | 12.7, 12.5 |
| seed 2 | 20.5, 20.7 | 12.6, 12.1 | 11.4, 11.3 |

## Memory

| bytes | before | after | how |
|---|---|---|---|
| a hearing | 2,400 | about 1,400 | Its matter is made only by the nodes that have a seat in it. It takes room for what its votes say when the first is revealed |
| a question's counter | 2,248 | 768 | It takes room for rulings with its first vote |
| a seat, while its hearing is in memory | 136 | 88 | A short hidden vote is its own commitment, and a seat's times are not kept |

**Questions, hearings and answers are still not rows without pointers.** An accepted question holds about 5 kB: itself, its round, its hearing's seats and votes, a passage, its case and its answer.
To reach 4 kB, those would have to be kept encoded, and be decoded for every notice, read, appeal and settlement. On the backlog log the collector takes 7% of a replica's CPU, so that is the most that it could gain.
Moving the rarely used fields of a question and a hearing behind pointers would save about 0.6 kB more, for a change to every rule on holds. We did neither.

## What failed

- **Real prefetch instructions, in a pipeline,** gained nothing that could be measured by themselves, though a small trial halved the cost of fetching. The time only moved into the instructions.
  They seem to wait for page tables, so the cost goes by the number of objects more than by their size. They are kept, since fetching then no longer depends on the size of a group.
- **Avoiding Go's checks for nil,** which are reads of cold memory and took 6 µs in the profile, moved that time in the same way.

## Options that were not built

| way | why not |
|---|---|
| hand out duties before settling, which takes a seventh of the serial time | A validator's response to a block also needs the root, so the benchmark would gain and the loop would not |
| steer on several cores | Real machines are short of CPU in all |
| steer in the rehearsal | A look changes the budget and the hearing, so a proposal that lost would need an undo |

## Wrong guesses

- **That the first two changes had gained a fifth.** One run followed the other, and the machine had grown quieter. Side by side they gained 1 to 13%.
- **That only this release's records would meet the new pad.** `verify` also checks the commitments in records of rules 4. The test of that upgrade failed, and the old form is now frozen in `legacy.Commitment6`.
- **That a hearing's matter would be the same whenever it is made.** Parking changes the articles, so a node that had made the matter earlier released its seats with another one. The tests that restore a hall at every block found that.
- **That the fuzzer would notice a seat that commits twice.** With the smaller rows, that fault kept nearly every seat from revealing, so no record was left to check. It now has a test of its own.
