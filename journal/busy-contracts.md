# The slowest 1%: spend seats where the wait is already long

**Problem.** Four hundred real validators gave `peak` a p99 of 21 to 22 s, with seats, CPU and models all nearly used up. We
blamed appeals on the busiest contracts (`bottlenecks.md`, step 6). All figures here are from sim, one run each, with 0.6 s to
the log unless they say otherwise. That delay gives about the real machines' median. One seed's p99 moves by about 0.5 s with any change.

## Where it went

We wrote out every question's ballots (400 validators, seed 1002, p99 22.8 s), and replayed the dockets with one cause removed.

| if | p99 falls by |
|---|---|
| on the ten busiest contracts, a first hearing took 1.5 s, as it might if its seats read ahead | 1.4 s |
| on those, no hearing took over 3.5 s | 1.0 s |
| no committee needed a second call | 1.2 s |
| no audit outlasted the window | 0.5 s |
| no question took over 7 s to be accepted | 1.9 s |

No one cause, then, but a sum of two tails: a question's own slow acceptance, and the hold on its contract. The surprise was
the kind. `outage_cause` is a tenth of the policies, but was **87% of the slowest**. A model compares its answers, so each seat
makes two calls, one after the other, and errs twice as often. It was accepted at a median of 6.1 s against 3.7, and a p99 of 17 s against 10.
In this seed three of the five busiest contracts are of that kind. Seed 1004 gave 20.5 s, and most of the spread between seeds is probably that.

## What we built

1. **Half rungs** (`ballot/half.go`). The ladder spent half of its ordinary risk and a third of an audit's, since bars are whole
   numbers and the rungs' chances were simply added. Counting exactly pays for 7 of 8 and 25 of 27, and no other bar moves. Liars'
   real chance does rise, within the same limits: from 0.0096 to 0.012, and from 3.5e-10 to 9.4e-10. A rung of 295 spares asking everyone about most splits.
2. **Urgent questions** (`hall/urgency.go`) start a rung higher and climb further: those on a contract with over 32 outcomes open,
   and those whose answers a model compares. That is about a quarter of `peak`.
3. **Races** (`judge/race.go`). With idle slots, a comparison or a small appeal's reading is asked twice, and the first reply stands.
4. **Commitments close at the bar,** with no margin. An audit had waited for one seat more than it needed.
5. Marginal rounds count among the two retries of a question that holds up a busy contract. One had held its contract for 38 s.

`peak` cut to 56 s, 400 validators, seed 1002:

| | p50 / p99, s | seats | model calls | pages read |
|---|---|---|---|---|
| before | 11.0 / 22.6 | 17.9 | 47.7 | 43.9 |
| half rungs, and raced comparisons | 10.9 / 22.3 | 15.8 | 45.7 | 40.3 |
| and urgent questions | 10.9 / 20.4 | 17.0 | 49.6 | 42.9 |
| all five, with the best-of-three reread that landed meanwhile | 10.8 / 19.1 | 16.3 | 49.9 | 43.5 |

## What it gave

Whole runs of `peak` at 400. Only the first row's seed was new to us and run on both sides. "After" has the other changes of those hours too.

| seed, log delay | before: p50 / p99, s | seats | model calls | after: p50 / p99, s | seats | model calls |
|---|---|---|---|---|---|---|
| 1031, 0.4 s and `--vote-cost 3us` | 10.2 / 18.8 | 17.9 | 47.3 | 10.0 / **17.0** | 16.8 | 49.8 |
| 1001, 0.4 s | 9.8 / 17.8 | 17.2 | 46.1 | 9.7 / **16.1** | 16.5 | 49.6 |
| 1032, 1 s | | | | 13.7 / 23.4 | 16.5 | 49.4 |

The others, with changes 1 to 3 alone (100 validators, 1 s, seed 1011). None missed a limit, nor did a minute each of `withhold`,
`appeals` and `third` at 400 on the finished rules.

| before / after | story | withhold | appeals | overload | third | worst | cheaters | faults |
|---|---|---|---|---|---|---|---|---|
| p99 of those taken, s | 25.6 / 26.3 | 26.2 / 25.7 | 27.2 / 23.9 | 40.7 / 39.7 | 24.7 / 24.6 | 25.5 / 25.3 | 23.6 / 22.8 | 43.5 / 44.0 |
| seats | 22.7 / 22.1 | 16.0 / 14.8 | 16.4 / 17.3 | 13.0 / 12.6 | 16.2 / 15.1 | 18.0 / 17.0 | 13.3 / 13.5 | 15.4 / 14.9 |
| model calls | 49 / 51 | 47 / 49 | 50 / 67 | 32 / 33 | 47 / 49 | 44 / 46 | 40 / 44 | 45 / 48 |

**The price is model calls:** 5 to 8% more on `peak`, and a third more on `appeals`. They use idle slots only, but a provider bills for
them. The table of bars also takes 6 ms to build and not 4, once for each number of validators drawn last.

**What is left** is mostly the rules' own: a hearing is one reading and two steps. If every first hearing took 1.5 s, the p99 would fall 1.6 s more.

## What failed

At 100 validators and seed 1002, where the p99 had gone from 21.4 s to 18.7 s:

| option | p99 | cost | |
|---|---|---|---|
| an appeal's seats read ahead on busy contracts (`01e974c`, removed by `7490f69`) | 18.6 s | 3.9 pages and 4.3 fetches a question | It used the idle slots with which committees read a spare source, so acceptance slowed as much as hearings gained. |
| the leader proposes without comparing its own readings | 0.2 s less | none | Its evidence would no longer be a quorum. Not worth it. |
| race the leader's readings, or an audit's comparisons | 18.7 s | 1 call | |
| 16 open outcomes make a contract busy | 18.7 s | 0.1 seat | |
| committees of 11 for the urgent, and wider appeals for all | 0.2 s less, and 0.1 s more on another seed | 1.1 seats | |

At 400, on the finished rules (19.1 s), none of these helped: other committees giving up their spare source at 85% of the slots (19.1 s, and
0.3 s worse at the median), racing leaders (19.2 s), and 64 open outcomes for a busy contract (19.4 s).

- **Tuning at 100 misled us.** Sizing urgent ballots so that they could do without their slowest tenth gave 18.4 s there. At 400 the same
  rule chose audits of 95, the models went from 83% busy to 95%, and the p99 stayed at 22.5 s with a p50 of 13.6. Hence "one rung higher".
- **Spare seats hid the silent.** A committee that passes at 7 of 8 never sees its eighth seat miss a deadline, and a test of
  benching failed. A validator that five committees running did not need is now marked as if it had.
- A test that forges splits drew seven lying leaders in a row, the documented one in 2,000. A question now survives nine splits, within the same 40 s.
- **A retry storm.** The test of machines that cannot keep up began to fail. The code before failed it too, on three of five other
  seeds: every unanswered submission went onto the log again each 3 s. The SDKs now wait 3, 6 and 12 s, and seven seeds of seven finish.
  Sim's client had been hastier than the real ones, which keep at most three tries open. No spare seats are called while the network lags.

Not tried: a seat that has judged the question before is too rare among 400 to matter, and a hedge *after* a call is slow gains
little, since a log-normal call that has run for 1.5 s will usually finish before a new one.

## The floor under very uneven traffic

With `skew: 1.2` and 1 s to the log, `peak` misses its p50 of 15 s. Half of all questions are then on contracts that nearly always
have an appeal ahead. We modelled the scenario's own rules, with no pause, error, audit or queue, every step taking exactly 1 s,
and the story's claims never held:

| p50 / p99, s | 100 validators | 400 |
|---|---|---|
| models answer at once | 11.3 / 15.3 | 13.2 / 15.4 |
| every reading takes exactly the median, 1.08 s | 13.8 / 18.2 | **15.7** / 18.6 |
| the same, but no appeal has to read | 12.4 / 16.4 | 14.3 / 16.5 |
| the same reading, and a ballot takes one step (`votes-on-the-log.md`) | 10.5 / 14.5 | 12.4 / 14.6 |

Such a question pays eight steps (submit, propose, commit, reveal; the appeal, commit, reveal; the seal), two readings, the window and
up to half of another. So at full size no sizing of ballots can reach 15 s while commitments and reveals are on a log of 1 s. The changes
above took it from 17.3 / 26.1 s to 16.7 / 23.8 s (100 validators, seed 1021).
