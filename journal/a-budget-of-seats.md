# A budget of seats

## The problem

Every node applies every vote. When some fell behind, their seats were replaced, and the new votes put more behind. Asked for 2,000 questions a second, 400 real validators ended 378.
The [rules for strain](short-of-processors.md) followed lag, which liars can feign, and bounded hearings but not their size.

Seats are now [called from a budget](../docs/PROTOCOL.md#the-budget-of-seats), and those rules are gone. The door still shuts while seals are far behind, since a question that only joins a hearing costs work and no seats.

## Where the number comes from

| option | verdict |
|---|---|
| a rule that follows lag | tried before: it swung between 200 and 4,000, and a third of liars more than doubled the wait |
| timing the log's own blocks alone | not built: it says nothing on an idle network |
| a fixed setting | right only for the machines that it was chosen on. It remains as the ceiling |
| timing a drill alone | failed among 400 real validators: see below |
| **the lesser of a drill and the blocks under load** | kept |

The first drill was one round on a new hall. It now takes the best of five short rounds, and the node states the best of its last eight drills, since single ones varied threefold on a crowded machine.
A drill takes about 40 ms. Its seat costs 2.0 to 2.4 µs, where one at the peak among 400 costs 8 to 11 µs of serial time, so it is scaled.

**The drill alone was a wrong guess.** We chose it so that load could not move the budget. Among 400 real validators, four to a machine, the middle one stated 130,000, and the budget was 65,000.
But the machines were 90% busy, and one node took 97 s over 2.9 million seats, so it could apply 30,000. The network collapsed as before, to 1,000 questions a second at 36 seats each.
A statement now also follows the seats applied in a busy second. That is a cost, and not a lag, so it does not outlast its cause. An application that makes blocks costly can lower it, but then they really are.

A trial of `sim` had that estimate, a drill that overstated fourfold, and machines half as uneven again as usual. It ran `peak` among 400 for 70 s, at a tenth of its rate and slots, once each:

| the middle hall is kept | `--vote-cost` | refused | p99 of the acknowledged | seats a question | ended a second, from 35 to 60 |
|---|---|---|---|---|---|
| with no budget | 70 µs | 33% | 124 s | 60 | 94 |
| half busy | 70 µs | 43% | 44 s | 23 | 112 |
| **65% busy** | 70 µs | 38% | 47 s | 26 | 126 |
| half busy | 40 µs | 12% | 38 s | 24 | 191 |
| **65% busy** | 40 µs | 0 | 32 s | 22 | 203 |

## Stated or fixed

`sim` of `peak --rate 100 --duration 70s --log-delay 400ms --seed 8102`, among 400, one run each. Each cell has the share refused, the p99 of the acknowledged, and the seats a question.

| `--vote-cost` | fixed at 1,700 | half of the statement | two fifths |
|---|---|---|---|
| 60 µs | 13%, 34 s, 19 | 0, 19 s, 19 | 0, 19 s, 19 |
| 125 µs | 32%, 43 s, 24 | 30%, 45 s, 27 | 32%, 44 s, 23 |
| 250 µs | 52%, 92 s, 46 | 64%, 47 s, 27 | 66%, 45 s, 24 |

The fixed one is as good only where it was chosen. With no budget a question took 47 and 49 seats on the slower two.

The share has a cliff. In `surge` among 400, at a tenth of its rate and slots and `--vote-cost 40us`, these ended each second from 35 to 60:

| share | 28% | 34% | 40% | 50% |
|---|---|---|---|---|
| questions | 252 | 250 | 242 | 190 |
| seats for each | 14.2 | 15.9 | 17.6 | 21.0 |
| refused | 36% | 33% | 28% | 33% |

The whole of `surge` at that strain (4 µs, a half, and refusals still carried to the log) missed its limits: 42% refused, a p99 of 75 s, and 25 seats. But at two fifths,
`TestMachinesAtTheirLimitRecoverFromACrash` refuses 1.3% of a load that its machines can carry. So the share stays at a half, and the statement under load takes the requests into account.

## What each change gained

**Waiting longer for late seats while credit is short.** We guessed that the bound alone would do. It did worse than the old rules, since the budget went on replacing the slower third.
These are `sim` of `surge` among 40, with `--log-delay 400ms --vote-cost 50us`, one run each:

| | refused | seats a question | p99 of the acknowledged | honest benched |
|---|---|---|---|---|
| the rules for strain | 29% | 12.6 | 54 s | 7% |
| the budget, at a half | 37% | 15.7 | 57 s | 24% |
| at two fifths | 40% | 14.7 | 59 s | 21% |
| with the longer wait, at a half | 30% | 14.1 | 59 s | 3% |
| at two fifths | 30% | 13.0 | 54 s | 3% |

Among 40, requests are over half of the work, and a hearing cannot grow far. So there the budget only matches the old rules.

**A node that refuses before the hall does.** Four real validators with a budget of 200 were asked for twice that. With one threshold, 404 of 1,754 refusals had been carried to the log, and were answered 503.
With two, all 1,730 were 429. The network called 200 seats a second, and another application's p99 stayed at 6.3 s.

**Resuming as many as the budget can pay for.** Of 4,000 claims at once, four real validators ended 291 a second, where the last release ended 54. One run each.

## What gained nothing

On the overloaded `peak` above, each of these ended from 9% fewer to 4% more questions than without it:

- not drawing last the validators that are only behind, or letting them fall twelve blocks behind before they count as absent;
- serving begun hearings oldest first, serving those with seats before repeats and appeals, or letting those overdraw;
- waiting 2 s longer for a late seat, in place of 5.

What swells under overload is a story's claims. Their seats read a moving page far apart in time, so a hearing grows to everyone, and is then read again.
