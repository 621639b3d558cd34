# What the fixes cost

Independent reviews found many [bugs](bugs/README.md), and we kept each fix whatever it cost. At the peak, with 40 real validators, the fixes up to `3700ed7b`
add **3.8 s to the p99 wait (24%), 1.8 s to the p50, 8 to 9% to the pages, seats and CPU, and 19% to the memory.** The machine was disturbed, so the waits are uncertain.
At 400 simulated validators, **`targeted`, `overload` and `wronged` each missed a limit on the wait.** Nothing was tuned to win that back.

## How it was measured

We ran `fb83952`, from before the fixes, and `3700ed7b` in turn, three times each, on one virtual machine of 32 cores that ran nothing else. The seed is new.
In a checkout of each:

```sh
go build -o build/ ./cmd/...
build/tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40 --seed 7243 --report peak.json
```

A run has 26,930 questions, of which 249 are frauds, and takes under three minutes. There was no warm-up, and no run is left out.

## The figures

Each cell has the three runs in their order, with the median in bold. The change is that of the medians.

| | before, `fb83952` | after, `3700ed7b` | change |
|---|---|---|---|
| wait p50, s | 10.38, **8.84**, 8.72 | 11.94, 10.08, **10.62** | +20% |
| wait p99, s | 22.09, **15.80**, 15.75 | 22.52, 18.49, **19.63** | +24% |
| the story's p99, s | **240**, 25.3, 240 | 27.1, 22.9, **23.8** | |
| pages read a question | 31.7, 32.4, **32.2** | 34.6, 35.0, **34.7** | +8% |
| seats a question | **12.14**, 12.19, 12.13 | 13.28, **13.24**, 13.18 | +9% |
| tokens a question | 16,071, 16,400, **16,299** | 18,381, 18,584, **18,413** | +13% |
| bytes of log a question | 1,759, **1,788**, 1,788 | **1,939**, 1,948, 1,933 | +8% |
| cores a validator | 0.497, 0.485, **0.495** | 0.528, **0.534**, 0.536 | +8% |
| most memory of a validator, MB | 727, 673, **683** | 935, **816**, 811 | +19% |
| clear claims undetermined, % | 0.148, 0.113, **0.144** | 0 in all | |
| contested claims undetermined, % | 3.9, 3.6, **3.9** | **2.8**, 2.5, 2.8 | |
| most honest validators benched at once, % | 3.6 in all | 3.6 in all | |
| refused, unfinished, and wrong | 0 in all | 0 in all | |
| violations, cheaters paid, paid twice, and underpaid | 0 in all | 0 in all | |
| limits missed | the story's p99, in the first and third runs | none | |
| time that the processors waited for the host's, s | 369, **364**, 197 | 406, **265**, 213 | |

**All six runs were disturbed.** In the previous measurement the processors waited 10 to 39 s for the host's in five runs of six.
Each run after the fixes was slower, in the p50 and the p99, than the run before it, but the ranges overlap. Those of the pages, seats, tokens, log, cores and memory do not.

**Two runs before the fixes missed a limit:** their story's p99 was 240 s, which is what a clear claim counts as when it ends undetermined.

Among the fixes, [requests are applied a block later](bugs/X5-backdated.md), and [passages are synced to disk before each vote](bugs/X3-answer-without-articles.md).
We did not measure the fixes one by one, so this does not say which of them costs what.

## The scenarios at 400 simulated validators

We ran each once on `3700ed7b`, for as long as there was time. `smoke` has its own seven validators.

```sh
build/tallyhall-lab sim --scenario scenarios/targeted.yaml --validators 400 --seed 7243
```

| scenario | wait p50, s | wait p99, s | pages read a question | wrong, % | limits missed |
|---|---|---|---|---|---|
| `smoke` | 10.8 | 22.0 | 19.8 | 0 | none |
| `story` | 13.1 | 26.3 | 55.1 | 0 | none |
| `cheaters` | 12.6 | 22.1 | 52.5 | 0 | none |
| `withhold` | 16.3 | 33.3 | 60.8 | 0 | none |
| `messy` | 15.7 | 29.8 | 67.4 | 0 | none |
| `third` | 16.1 | 33.6 | 67.6 | 0.001 | none |
| `brownout` | 15.1 | 40.0 | 69.4 | 0 | none |
| `wreckers` | 14.1 | 27.3 | 48.9 | 0 | none |
| `targeted` | 14.1 | 42.7 | 50.5 | 0.012 | **the p99, against 40 s** |
| `wronged` | 14.1 | 40.1 | 48.6 | 0 | **the p99, against 40 s** |
| `overload` | 43.4 | 64.0, of those acknowledged | 36.3 | 0 | **that p99, against 60 s** |

None had a violation, left a question unfinished, paid a cheater, or paid an incident twice or short. The wrong answers are within the limits, which are 0.2% in `third` and 0.1% in `targeted`.
In `targeted` the liars stopped 2.3% of their targets. Only `overload` refused questions: 32% of them.

We ran the four with a miss or a wrong answer on `de4c28b2` too, which has fewer of the fixes, with the same seed. We did not trace the differences, and one seed does not tell them from chance.

| scenario | `de4c28b2` | `3700ed7b` | |
|---|---|---|---|
| `targeted`, p99 | 39.7 s | 42.7 s | the miss is new |
| `targeted`, wrong answers and targets stopped | 0.006% and 1.6% | 0.012% and 2.3% | within the limits in both |
| `wronged`, p99 | 38.4 s | 40.1 s | new on this seed, and [known on others](bugs/H41-the-wronged-wait-longer.md) |
| `overload`, p99 of those acknowledged | 63.6 s | 64.0 s | missed in both |
| `third`, wrong answers | 0.001% | 0.001% | within the limit in both |

**Ten scenarios have no result.** `appeals` was stopped at 15 GB to keep within the memory that we had. `faults`, `outage`, `thrifty` and `peak` were stopped to make room for the runs on `de4c28b2`.
`stealth`, `worst`, `book`, `patient` and `large` were not started.

## Earlier measurements

Each had its own runs of `fb83952`, and fewer of the fixes. The waits are medians.

| after | seed | wait p99, before and after | pages and seats | CPU | memory |
|---|---|---|---|---|---|
| `c813332` | 8501 | 14.66 s, 15.64 s (+7%) | +10% | +5% | +12% |
| `6fdd1701` | 9317 | 14.77 s, 15.51 s (+5%) | +10% | +8% | +13% |
| `98afece0` | 9317 | 14.91 s, 16.36 s (+10%) | +10% | +8% | +14% |

With `98afece0` the p50 was 9.09 s, against 8.34 s before. One of its three runs of `fb83952` missed the story's p99, with 240 s.
The work has not grown since. The wait has, but the seed and the disturbance differ too, so we cannot say how much of that is due to the later fixes.

## What this does not show

- **The fixes after `3700ed7b` are not measured.**
- **The peak at 400 real validators [is missed](short-of-processors.md), and has not been run again.** It fell short of processors, and the fixes take more of them. Nor was 200 run again.
- **The benchmark's clients take one node's word for reads** (`TakeOneWord`), since the checker judges each node's replies. They still check every proof.
  An SDK otherwise asks over a third of its nodes before it believes an open status, and that load is not in these figures.
- With real validators it is one scenario and one seed, with stubs for models and pages. The ranges show how runs differ, and not how seeds do.
- The validators, the world and the load shared the machine, which was 78 to 82% busy before the fixes, and 83 to 84% after.
