# What the fixes of rules 4 cost

At the peak, with 40 real validators, they add about 0.2 s to the p99 wait, and 4% to the CPU. No run had a violation, a refusal or a wrong answer.

We ran 249af7a7 and ee81a378 by turns, on one virtual machine of 32 cores that ran nothing else. Its host was busier during the first turn.

```sh
go build ./cmd/tallyhall-lab
./tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40
```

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
