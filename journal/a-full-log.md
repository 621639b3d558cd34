# A full log

## The problem

In `surge` on [400 real validators](peak-at-400.md#the-sixth-run), 120,000 questions were open at second 60, and only 1,308 a second became final from second 35 to 60.

The peak's own readings show why. From blocks of 0.9 MB up, the log carried a flat 2.6 MB a second, which is about 45,000 seats. The halls were two fifths busy, so the [budget](a-budget-of-seats.md) stayed at 67,000 and never bit.
In a surge, blocks grow until they are full. Votes then wait behind new questions, before the log, where no rule of the hall's can see them.

## Why sim passed

It had been run with `--byte-cost 80ns`, which was fitted to a log whose proposers waited for nobody, and which we then dropped. Under `--crowded`, half of a block's time is now the next proposer's wait.
With `--log-delay 60ms --vote-cost 900ns --byte-cost 320ns`, chosen from the peak alone, the old rules fail as they really did:

| old rules, among 400 | `peak`: p50 | p99 | seats | `surge`: refused | final a second |
|---|---|---|---|---|---|
| real | 15.6 s | 30.6 s | 16.7 | 26% | 1,308 |
| sim | 14.6 s | 31.2 s | 17.0 | 30% | 1,198 |

## The rule

**Seats are bounded by the block,** as well as by the second. What does not fit waits in the hall's own line, where what has begun goes first.
We did not follow the length of a step instead: the peak's own grows fourfold, and rules that followed lag have swung before.

**The door tells a surplus from a dear spell.** Our wrong guess was that one length of line could serve. `surge` needs a short one, since taking a question uses a quarter of its bytes.
But `peak` and `loss` are at the log's limit, and a correction or a crash doubles their seats for a while. So only what comes over a third faster than the lane's best rate is held to the short line.

These ran among 400 at an eighth of the rate and slots, with eight times the costs, once each. Rates are scaled back. A story shares fewer hearings there, so they are harder than the whole.

| | a byte | `surge`: final a second | `peak`: refused | `loss`: refused |
|---|---|---|---|---|
| the old rules | 320 ns, and dearer batches | 1,408 | 0 | |
| 24,000 seats a block, and the old door | the same | 2,464 | 10% | 20% |
| with a line of 22 s, and not 9 | 340 ns | 1,904 | | 17% |
| with a door for the surplus | 340 ns | 2,632 | 0 | 12% |
| and 32,000 seats | 340 ns | 2,408 | | 3.6% |
| **28,000** | 320 ns; `peak` at 380 | | 0 | 0 |

The old rules refused none of that `loss` at 340 ns, with 75,000 open and a p99 of 55 s. So the new ones refuse sooner on a network that is too slow.
At the full size and 320 ns, with 28,000 seats, `surge` ended **2,599** a second and refused 23%, and `loss` refused none, with a p99 of 40 s.

**Slower halls take the gain back.** At 1,050 ns a vote, an eighth of `surge` ended 1,992 a second when nodes refused a surplus of 5.6 s, and 2,208 at 3.6 s, which we kept. `peak` refused none there, and `loss` 12%.
At 1,250 ns, with the longer line, `surge` ended 1,680: the first ten seconds put a third of the machines behind, and the bars rose.

**The cost.** Slow proposers can now lower the budget, to 28,000 seats a second at the least. The wider bound between regions is reasoned, and was not run.

**On 400 real validators** `surge` then ended 2,365 a second, and `peak` refused none. The hall had become cheaper meanwhile too.

## What gained nothing

- Letting begun hearings overdraw, or keeping spare seats for a story's hearings while others wait: `loss` refused 18% and 16%, for 17%.
- Slowing the line while the models have a queue: 12.3% for 11.7%. It was on in the two rows above the last.
- Counting a surplus before any line has formed, or 22,000 seats a block: 2,232 and 2,280 a second, for 2,208.

## The slowest 1%

Appeals on the busiest contracts now keep their spare seats and their deadlines when seats are short. On two seeds of an eighth of `peak`, the p99 went from 26.0 and 29.7 s to 26.7 and 27.8.
