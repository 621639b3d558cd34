# What the fixes cost

Independent reviews found many [bugs](bugs/README.md), and we kept each fix whatever it cost. At the peak, with 40 real validators, the fixes up to `98afece0`
add **1.5 s to the p99 wait (10%), 0.7 s to the p50, a tenth to the pages and seats, 8% to the CPU and 14% to the memory.** Nothing was tuned to win that back.

## How it was measured

We ran `fb83952`, from before the fixes, and `98afece0` in turn, three times each, on one virtual machine of 32 cores that ran nothing else. The seed is that of the previous measurement.
In a checkout of each:

```sh
go build -o build/ ./cmd/...
build/tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40 --seed 9317 --report peak.json
```

A run has 26,848 questions, of which 264 are frauds, and takes under three minutes. There was no warm-up, and no run is left out.

## The figures

Each cell has the three runs in their order, with the median in bold. The change is that of the medians.

| | before, `fb83952` | after, `98afece0` | change |
|---|---|---|---|
| wait p50, s | 8.61, **8.34**, 8.32 | 9.22, **9.09**, 9.02 | +9% |
| wait p99, s | 15.31, **14.91**, 14.85 | 16.71, **16.36**, 16.30 | +10% |
| the story's p99, s | **19.4**, 240, 19.2 | **19.1**, 19.4, 18.8 | −1% |
| pages read a question | **32.2**, 32.3, 32.2 | **35.4**, 35.4, 35.5 | +10% |
| seats a question | 12.06, 12.10, **12.07** | 13.22, **13.23**, 13.28 | +10% |
| tokens a question | **16,264**, 16,333, 16,263 | 18,805, **18,818**, 18,847 | +16% |
| bytes of log a question | 1,787, 1,818, **1,817** | 1,968, **1,977**, 1,980 | +9% |
| cores a validator | 0.510, **0.508**, 0.502 | **0.547**, 0.547, 0.540 | +8% |
| most memory of a validator, MB | 667, **661**, 653 | 787, 739, **752** | +14% |
| clear claims undetermined, % | 0.078, 0.120, **0.105** | 0 in all | |
| contested claims undetermined, % | 4.0, **3.4**, 2.8 | 3.2, **3.1**, 3.0 | |
| most honest validators benched at once, % | 6.9, **0**, 0 | **3.7**, 3.6, 3.7 | |
| refused, unfinished, and wrong | 0 in all | 0 in all | |
| violations, cheaters paid, paid twice, and underpaid | 0 in all | 0 in all | |
| limits missed | the story's p99, in the second run | none | |

Every run before the fixes was quicker, in the p50 and the p99, than every run after. Nor do the ranges of the pages, seats, tokens, log, cores and memory overlap.
Those of the story's p99 do, so we claim no gain there.

**The second run before the fixes missed a limit:** its story's p99 was reported as 240 s. We did not trace why.
The first run before the fixes was disturbed. Its processors waited 212 s in all for the host's, against 10 to 39 s in the other five, and it was the slowest of its three in the p50 and the p99.

The way to the log and back with a proof grew from 0.44 s of the mean wait to 0.90 s. Hearings that were read again grew from 0.01 s to 0.08 s, and from 0.6 s to 5.4 s among the slowest 1%.
Among the fixes, [requests are applied a block later](bugs/X5-backdated.md), and [passages are synced to disk before each vote](bugs/X3-answer-without-articles.md).
We did not measure the fixes one by one, so this does not say which of them costs what.

## Earlier measurements

Each had its own runs of `fb83952`, and fewer of the fixes. The waits are medians.

| after | seed | wait p99, before and after | pages and seats | CPU | memory |
|---|---|---|---|---|---|
| `c813332` | 8501 | 14.66 s, 15.64 s (+7%) | +10% | +5% | +12% |
| `6fdd1701` | 9317 | 14.77 s, 15.51 s (+5%) | +10% | +8% | +13% |

So the fixes since `6fdd1701` have added to the wait, and little to the work. With `6fdd1701` the p50 was 8.50 s, against 8.26 s before.

## What this does not show

- **The fixes after `98afece0` are not measured.** With one, a divided count waits for the seat that would have it read again, which may add to the wait.
- **The peak at 400 real validators [is missed](short-of-processors.md), and has not been run again.** It fell short of processors, and the fixes take more of them. Nor was 200 run again.
- **The benchmark's clients take one node's word for reads** (`TakeOneWord`), since the checker judges each node's replies. They still check every proof.
  An SDK otherwise asks over a third of its nodes before it believes an open status, and that load is not in these figures.
- It is one scenario and one seed, with stubs for models and pages. The ranges show how runs differ, and not how seeds do.
- The validators, the world and the load shared the machine, which was 76 to 79% busy before the fixes, and 81 to 82% after.
