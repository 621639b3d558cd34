# What the fixes cost

Independent reviews found many [bugs](bugs/README.md), and we kept each fix whatever it cost. At the peak, with 40 real validators, the fixes up to `6fdd1701`
add **0.7 s to the p99 wait (5%), a tenth to the pages and seats, 8% to the CPU and 13% to the memory.** Nothing was tuned to win that back. Later fixes are not measured.

## How it was measured

We ran `fb83952`, from before the fixes, and `6fdd1701` in turn, three times each, on one virtual machine of 32 cores that ran nothing else. The seed had not been used before.
In a checkout of each:

```sh
go build -o build/ ./cmd/...
build/tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40 --seed 9317 --report peak.json
```

A run has 26,848 questions, of which 264 are frauds, and takes under three minutes. There was no warm-up, and no run is left out.

## The figures

Each cell has the three runs in their order, with the median in bold. The change is that of the medians.

| | before, `fb83952` | after, `6fdd1701` | change |
|---|---|---|---|
| wait p50, s | 9.49, **8.26**, 8.26 | 8.59, 8.39, **8.50** | +3% |
| wait p99, s | 16.92, **14.77**, 14.69 | 15.87, 15.48, **15.51** | +5% |
| the story's p99, s | 21.5, 18.0, **19.7** | 17.6, **17.9**, 18.1 | −9% |
| pages read a question | 32.1, 32.3, **32.2** | **35.6**, 35.6, 35.2 | +10% |
| seats a question | 12.03, 12.10, **12.08** | **13.29**, 13.30, 13.16 | +10% |
| tokens a question | 16,209, 16,328, **16,315** | **18,881**, 18,910, 18,694 | +16% |
| bytes of log a question | 1,750, 1,823, **1,822** | 1,950, 1,969, **1,955** | +7% |
| cores a validator | 0.485, **0.501**, 0.504 | 0.535, **0.540**, 0.543 | +8% |
| most memory of a validator, MB | 729, **660**, 647 | 757, **748**, 736 | +13% |
| clear claims undetermined, % | 0.070, **0.074**, 0.093 | 0 in all | |
| contested claims undetermined, % | 3.1, 3.8, **3.7** | **2.9**, 3.1, 2.7 | |
| most honest validators benched at once, % | 7.1, **0**, 0 | **3.7**, 3.7, 0 | |
| refused, unfinished, and wrong | 0 in all | 0 in all | |
| violations, cheaters paid, paid twice, and underpaid | 0 in all | 0 in all | |
| limits missed | none | none | |

**The first run before the fixes was disturbed.** Its processors waited 677 s in all for the host's, against 2 to 11 s in the other five, and it was the slowest of the six.
Because of it, the ranges of the p50 and the p99 overlap. The other two runs before the fixes were quicker in both than every run after.
The ranges of the story's p99 overlap too, so we claim no gain there. Those of the pages, seats, tokens, log, cores and memory do not.

Hearings that were read again grew from 0.01 s of the mean wait to 0.09 s, and from 0.5 s to 5.9 s among the slowest 1%.
We did not measure the fixes one by one, so this does not say which of them costs what.

An earlier measurement, of `c813332` with seed 8501, gave much the same: a p99 of 15.64 s against 14.66 s (+7%), a tenth more pages and seats, 5% more CPU and 12% more memory.

## What this does not show

- **The fixes after `6fdd1701` are not measured**, and some change how hearings are counted and steered. With one, a beginning waits for those who could outvote it. With another, a divided count is read again before withholders end it. Both may add to the wait.
- **The peak at 400 real validators [is missed](short-of-processors.md), and has not been run again.** It fell short of processors, and the fixes take more of them. Nor was 200 run again.
- **The benchmark's clients take one node's word for reads** (`TakeOneWord`), since the checker judges each node's replies. They still check every proof.
  An SDK otherwise asks over a third of its nodes before it believes an open status, and that load is not in these figures.
- It is one scenario and one seed, with stubs for models and pages. The ranges show how runs differ, and not how seeds do.
- The validators, the world and the load shared the machine, which was 76 to 82% busy before the fixes, and 80 to 82% after.
