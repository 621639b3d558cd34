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
