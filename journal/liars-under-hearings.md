# What liars can do to a hearing

**The problem.** The first design passed every scenario because its liars were weak ([attacks-on-the-first-design](attacks-on-the-first-design.md)).
Liars written against one set of rules say nothing about the next, so they were written again for hearings.

## Liars that foresee

A liar that lies blindly is benched in seconds, and then measures nothing. Ours see a hearing's whole draw, know what each honest model
will say, and try each lie on the real count before they tell it. `bribed` and `stealth` mix their attacks. `faults.tactic` holds them
to one, so that it can be measured alone; [BENCHMARKS.md](../docs/BENCHMARKS.md) describes each.

**A wrong guess:** that a liar who foresees the count also foresees its marks. The first stealthy liars were benched. Steering calls more
seats than they expected, so about a quarter of their near misses were marked, and marks arrive late. They now spend from a budget. Even so one or two
of them are benched on most seeds, and a test that none is had passed by luck. It now holds only the tactic `together` to that, on three seeds, and lets one of the thirteen others be benched.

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

## Each attack again, on the finished rules

We had changed steering for the peak and for outages, and had not run the single attacks since. When we did, at 100 validators on seed 6001, `flap` and `drop` met
their limits, but `linger` had gone from 43 s to 111 s. A new attack, `straggle`, took 98 s. The limit for both is 45 s. Each row adds to the one before.

| change | `linger` | `straggle` | `withhold` |
|---|---|---|---|
| none | 111 s | 98 s | 32.2 s |
| a gauge is the median of its last 64 samples | 52 s | 94 s | 32.0 s |
| a seat is marked as soon as others are called to replace it | 43 s | 78 s | 35.4 s |
| **a forecast expects nothing of a benched validator** | **39 s** | **54 s** | **31.4 s** |
| *not kept:* overdue seats also count toward the usual misses | 55 s | 3.9% refused | 30.2 s |

- **The gauge was no median.** It moved toward each block's median. On a quiet network late liars have whole blocks to themselves, so it followed the mean, and they
  were later again by the new deadline. A step that took 1 s was believed to take 10.
- **Marks came after the harm.** They were given once a hearing had passed, and a hearing with many mute seats passes last. The third was benched after 34 s of traffic, and is now after 18 s.
  [An earlier trial](attacking-hearings.md#what-slowed-the-network) of this same rule had lost. We think that it lacked the next one.
- **Hearings drawn before the benching** still hold the liars. They climbed a few seats at a time, and waited out a deadline at each rung. They now go to a rung that the others can pass.

**Two attacks still miss a limit.** Neither pays a cheater or gives a wrong answer.

- `straggle` is a third who fall silent at once, at the peak's rate. Every hearing of the first 18 s has a third of its seats empty, and no bar is under 60%, so each needs several times its
  usual seats. Once the third is benched, the other models are about 97% busy, and work that backlog off slowly. Drawing those hearings afresh would cure it, and would give liars a second draw.
- `hold` gets a borderline claim accepted, and pleads trouble in its appeal. The honest are divided, so the missing third could settle it either way. Promise 8 then says to wait, and promise 3 holds the contract's
  later claims behind it. A real outage of a third gives the very same log, so no rule can tell the two apart. The p99 was 94 s in `stealth` and 200 s in `targeted`, with a patience of 90 s.

## What the swarm found

Random scenarios found more in steering than our deliberate attacks did. None of it paid a cheater.

| fault | cure |
|---|---|
| Slow honest seats were named as having withheld a vote, and a clear claim ended in disagreement | A seat that reports a queue is waited for, and gets a last chance |
| Queues, repeats and wordings each took their own time, so a question could outlast the run | Patience bounds the whole stage |
| On machines short of processors, spare seats pushed more nodes behind the log, which called for more spares | No spare seats while over a tenth straggle |

Later it found two more, once the gauges had changed.

| fault | cure |
|---|---|
| An honest seat came back from a web outage, was paused, and was named as withholding a second after it woke | A last chance no longer follows a gauge. It is the 20 s after which an honest validator must say that it is slow, counted from its latest return |
| After a backlog the usual time to read stayed at 32 s, with no new work to correct it, so appeals waited 80 s for a mute seat | No deadline outlasts the last chance |
| Mute liars who paused for 3 s in every 11 then never used their last chance up, and hearings waited out their patience | Every last chance allows for a pause of 5 s, and one that short does not renew it |

The cure for a want of processors is partial. On slow machines with a crash, over eight seeds, the share refused went from 15% to 10% on average,
where the first design refused 5%. It is worse than the first design on five of the eight, and no better on any.

## Not tried

- **Unlimited appeals.** Each `spam` liar makes ten, which is what an ordinary application may lose in an hour.
- **Trying keys.** Nothing that an application sends bears on a draw, so there is nothing to try.
- **Lies about when an incident began,** in `sim`. [An independent review](attacking-hearings.md) tried one as a story.
