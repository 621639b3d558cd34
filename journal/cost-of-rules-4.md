# What the fixes of rules 4 cost

At the peak, with 40 real validators, they add 9% to a validator's CPU. The median p99 wait is 0.2 s longer, which is within the spread of the runs, though it was longer in each turn.
A small catastrophe's last payment comes 5 s later, at 35 s. No run had a violation, a refusal or a wrong answer.

We ran 249af7a7 and 7379f40e by turns, with no warm-up, on a virtual machine of 32 cores that ran nothing else. Each commit ran its own lab, on the same scenario and seed.
Every run is below, and each kept its scenario's limits. Later fixes were not timed.

```sh
go build ./cmd/tallyhall-lab
./tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40
./tallyhall-lab bench --scenario scenarios/extra/squall-crash.yaml
```

## The peak, among 40

Each run had 26,811 questions. The machine's host was busier during the first three runs.

| turn | commit | p50 wait, s | p99 wait, s | the story's p99, s | undetermined | pages a question | cores a validator | most memory, MB |
|---|---|---|---|---|---|---|---|---|
| 1 | 249af7a7 | 8.90 | 15.17 | 19.4 | 133 | 34.2 | 0.451 | 619 |
| 1 | 7379f40e | 8.95 | 15.43 | 18.8 | 131 | 34.0 | 0.489 | 632 |
| 2 | 249af7a7 | 8.79 | 14.89 | 18.8 | 135 | 34.2 | 0.443 | 624 |
| 2 | 7379f40e | 8.79 | 14.94 | 18.8 | 131 | 34.1 | 0.481 | 625 |
| 3 | 249af7a7 | 8.71 | 14.72 | 17.6 | 128 | 34.1 | 0.440 | 615 |
| 3 | 7379f40e | 8.78 | 15.06 | 18.0 | 134 | 34.2 | 0.484 | 634 |

## A small catastrophe, among 7

In `squall-crash` the figures are corrected during the payout, and a validator is killed. Each run paid all 16,726 policies that were owed, and none wrongly.

| turn | commit | last payment, s | p99 wait of 161 other questions, s | cores a validator | most memory, MB | the whole command, s |
|---|---|---|---|---|---|---|
| 1 | 249af7a7 | 30.0 | 15.3 | 0.290 | 492 | 48 |
| 1 | 7379f40e | 35.2 | 14.6 | 0.292 | 564 | 47 |
| 2 | 249af7a7 | 28.8 | 16.4 | 0.271 | 550 | 82 |
| 2 | 7379f40e | 35.2 | 13.9 | 0.276 | 565 | 49 |
| 3 | 249af7a7 | 30.1 | 14.2 | 0.255 | 514 | 77 |
| 3 | 7379f40e | 36.8 | 14.2 | 0.291 | 512 | 49 |

We did not look for the fixes that cost the 5 s or the CPU, nor for the reason why two runs of 249af7a7 took longer to end.

## The peak, with fewer of the fixes

Timed in the same way, ee81a378 added about 0.2 s to the p99 wait, and 4% to the CPU. The host was busier during the first turn.

| turn | commit | p50 wait, s | p99 wait, s | pages a question | cores a validator |
|---|---|---|---|---|---|
| 1 | 249af7a7 | 8.84 | 14.95 | 34.0 | 0.447 |
| 1 | ee81a378 | 8.79 | 14.97 | 33.9 | 0.456 |
| 2 | 249af7a7 | 8.72 | 14.71 | 34.0 | 0.422 |
| 2 | ee81a378 | 8.76 | 14.97 | 34.2 | 0.442 |
| 3 | 249af7a7 | 8.69 | 14.72 | 34.1 | 0.420 |
| 3 | ee81a378 | 8.77 | 14.90 | 34.0 | 0.437 |

Nothing was run on 400 real validators. The page of each [bug](bugs/README.md) says what its own fix costs.

## In simulation, among 400

`tallyhall-lab sim --validators 400` ran each scenario whole, twice. The first figure is of 52c59763 on seed 58101. The second is of e4d7744f with the wait of [OLD19](bugs/OLD19-a-passing-conflict.md), then timed by the log, on seed 58202.
No run had a violation, paid a cheater, or missed a limit.

| scenario | p50 wait, s | p99 wait, s | pages a question | wrong, in 100,000 | undetermined, in 100,000 |
|---|---|---|---|---|---|
| `cheaters` | 12.7, 12.7 | 18.4, 18.3 | 41.5, 41.1 | 0, 0 | 0, 0 |
| `targeted` | 13.9, 13.9 | 33.4, 33.2 | 42.8, 44.5 | 12, 10 | 20, 19 |
| `third` | 15.1, 15.3 | 30.4, 31.3 | 64.2, 63.9 | 2, 0 | 0, 0 |
| `story` | 13.1, 13.1 | 24.4, 24.7 | 52.1, 52.1 | 0, 0 | 0, 0 |
| `outage` | 52.3, 53.8 | 161, 172 | 45.8, 47.2 | 0, 0 | 0, 0 |

Without that wait, on the second seed, `targeted` took 37.1 s and 42.9 pages, and `story` 24.7 s and 51.7 pages.

## Allocations

At the peak among 40, a replica's allocations for a question rose from 114.5 at 10ee9168 to 115.7 at 373f9c81, and the budgets of `TestAQuestionKeepsToItsBytesAndAllocations` were raised without a search for the cause.
It was one round in `conclude`, which a rare path made escape to the heap. That is mended, and the budget is 116 again.
The bytes ran from 25,700 to 29,600 on one log, since each core fills pools of its own. The test now measures on two cores, where they ran from 23,500 to 24,000, and its budget is lower in proportion.
