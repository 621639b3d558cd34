# What liars can do to a hearing

**The problem.** The first design passed every scenario because its liars were weak ([attacks-on-the-first-design](attacks-on-the-first-design.md)).
Liars written against one set of rules say nothing about the next, so they were written again for hearings.

## Liars that foresee

A liar that lies blindly is benched in seconds, and then measures nothing. Ours see a hearing's whole draw, know what each honest model
will say, and try each lie on the real count before they tell it. `bribed` and `stealth` mix their attacks. `faults.tactic` holds them
to one, so that it can be measured alone; [BENCHMARKS.md](../docs/BENCHMARKS.md) describes each.

**A wrong guess:** that a liar who foresees the count also foresees its marks. The first stealthy liars were benched. Steering calls more
seats than they expected, so about a quarter of their near misses were marked, and marks arrive late. They now spend from a budget.

## Each attack alone

Single runs of `sim` at 100 validators, a third of them lying, on the scenario's own seed, shortly before commit 9b66813. With one run
each, a difference of a few claims or seconds means nothing. No honest validator was benched in any.

| `targeted`, 723 targets | targets stopped | p99 wait | pages a question |
|---|---|---|---|
| mixed | 1.5% | 33 s | 38 |
| `deny` | 1.0% | 33 s | 40 |
| `stall` | 0.8% | 34 s | 39 |
| `ambush` | 0.7% | 31 s | 30 |
| `drop` | 0.1% | **43 s**, against a limit of 40 | 37 |
| `feign` | 0 | 33 s | 40 |
| `hold` | 0 | **198 s** | 40 |

The first design lost 865 of 1,200 targets to like liars, at 400 validators.

| `stealth` | p99 wait | pages a question | |
|---|---|---|---|
| mixed | 29 s | 33 | 0.4% wrong |
| `ambush` | 25 s | 33 | 0.4% wrong |
| `crowd`, `frame` | 26 s | 38 | 0.2% wrong |
| `dissent` | 25 s | 36 | |
| `feign` | 27 s | 37 | |
| `mute` | 40 s | 35 | all benched |
| `hold` | **51 s**, against a limit of 45 | | |
| `flap` | **96 s** | | **1.0% refused**, in the first 25 s; then all benched |

`hold` is a [known limit](../docs/LIMITS.md). The other two misses were run again after later fixes. `drop` then met its limit, at 37 s.
`flap` did not: 1.1% were refused, which is enough to put p99 among those never answered, and divided claims waited out their patience, as under `hold`.
For `flap`, the next thing to try is to keep drawing a validator last when it leaves again soon after it came back.

## What the swarm found

Random scenarios found more in steering than our deliberate attacks did. None of it paid a cheater.

| fault | cure |
|---|---|
| Slow honest seats were named as having withheld a vote, and a clear claim ended in disagreement | A seat that reports a queue is waited for, and a last chance lasts at least 10 s |
| Queues, repeats and wordings each took their own time, so a question could outlast the run | Patience bounds the whole stage |
| On machines short of processors, spare seats pushed more nodes behind the log, which called for more spares | No spare seats while over a tenth straggle |

The last cure is partial. On slow machines with a crash, over eight seeds, the share refused went from 15% to 10% on average,
where the first design refused 5%. It is worse than the first design on five of the eight, and no better on any.

## Not tried

- **Unlimited appeals.** Each `spam` liar makes ten, which is what an ordinary application may lose in an hour.
- **Trying keys.** Nothing that an application sends bears on a draw, so there is nothing to try.
- **Lies about when an incident began,** in `sim`. [An independent review](attacking-hearings.md) tried one as a story.
