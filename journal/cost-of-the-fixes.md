# What the fixes cost

Independent reviews found many [bugs](bugs/README.md), and we kept each fix whatever it cost. At the peak, with 40 real validators, the fixes up to `eae0cd4c`
add **3.8 s to the p99 wait (26%), 1.9 s to the p50 (23%), 10% to the pages and seats, 18% to the CPU, and 30% to the memory.** They now fill the machine, which may account for some of the wait.
At 400 simulated validators, **`peak`, `thrifty`, `book`, `targeted`, `overload` and `wronged` missed limits on the wait, the seats or the pages.** Nothing was tuned to win that back.

## How it was measured

We ran `fb83952`, from before the fixes, and `eae0cd4c` in turn, three times each, on one virtual machine of 32 cores that ran nothing else. The seed is new.
In a checkout of each:

```sh
go build -o build/ ./cmd/...
build/tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40 --seed 6151 --report peak.json
```

A run has 26,960 questions, of which 258 are frauds, and takes under three minutes. There was no warm-up, and no run is left out.

## The figures

Each cell has the three runs in their order, with the median in bold. The change is that of the medians.

| | before, `fb83952` | after, `eae0cd4c` | change |
|---|---|---|---|
| wait p50, s | 8.70, 8.28, **8.29** | 13.27, **10.17**, 9.57 | +23% |
| wait p99, s | 15.47, **14.60**, 14.47 | 25.51, **18.44**, 17.40 | +26% |
| the story's p99, s | 20.2, 16.9, **19.8** | 29.0, **21.5**, 19.9 | +8% |
| pages read a question | 32.39, 32.23, **32.25** | 35.36, **35.38**, 35.48 | +10% |
| seats a question | 12.19, 12.10, **12.13** | 13.46, 13.22, **13.29** | +10% |
| tokens a question | 16,385, **16,309**, 16,292 | 18,765, **18,779**, 18,842 | +15% |
| bytes of log a question | 1,786, **1,815**, 1,821 | 1,960, **1,960**, 1,972 | +8% |
| cores a validator | 0.502, **0.506**, 0.507 | **0.595**, 0.600, 0.591 | +18% |
| most memory of a validator, MB | 711, 639, **657** | 929, 837, **857** | +30% |
| clear claims undetermined, % | **0.066**, 0.046, 0.081 | 0 in all | |
| contested claims undetermined, % | **4.4**, 4.7, 4.3 | **3.4**, 3.3, 3.5 | |
| most honest validators benched at once, % | 3.6, **0**, 0 | 3.6 in all | |
| refused, unfinished, and wrong | 0 in all | 0 in all | |
| violations, cheaters paid, paid twice, and underpaid | 0 in all | 0 in all | |
| limits missed | none | none | |
| how busy the machine was, % | 80, **77**, 77 | 89, **87**, 86 | |
| time that the processors waited for the host's, s | 358, **13**, 2 | 203, **6**, 2 | |

**The first run of each was disturbed** by its host, and was its slowest. The ranges do not overlap in the p50, the p99, or any measure of work.

**In all three runs after the fixes, the lab noted that the machine was a limit:** the validators, the world and the load competed for its cores. It noted that in none before them.

Among the fixes, [requests are applied a block later](bugs/X5-backdated.md), and [passages are synced to disk before each vote](bugs/X3-answer-without-articles.md).
We did not measure the fixes one by one, so this does not say which of them costs what.

## The scenarios at 400 simulated validators

We ran each once, on the commit and seed shown. None was run in full on `eae0cd4c` or later. `smoke` has its own seven validators.

```sh
build/tallyhall-lab sim --scenario scenarios/targeted.yaml --validators 400 --seed 7243
```

| scenario | wait p50, s | wait p99, s | pages read a question | wrong, % | limits missed |
|---|---|---|---|---|---|
| **`ac80d70a`, seed 5531** | | | | | |
| `appeals` | 24.0 | 41.4 | 79.5 | 0 | none |
| `patient` | 311.5 | 460.9 | 47.0 | 0 | none |
| `book` | 7.7 | 21.5 | 8.9 | 0 | **the pages, against 8** |
| **`8ea3a8f9`, seed 5531** | | | | | |
| `faults` | 23.0 | 48.6 | 71.7 | 0 | none |
| `outage` | 50.9 | 160.3 | 47.5 | 0 | none |
| `stealth` | 16.3 | 40.1 | 37.3 | 0.52 | none |
| `worst` | 34.8 | 60.2, of those acknowledged | 63.0 | 0 | none |
| `thrifty` | 17.5 | 37.7 | 40.2 | 0.001 | **the p99, against 35 s, and the pages, against 30** |
| `peak` | 16.0 | 31.5 | 48.9 | 0 | **the p50 and p99, against 15 and 30 s; the story's p99, 41.5 s against 35; the seats, 21.1 against 20** |
| **`3700ed7b`, seed 7243** | | | | | |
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

None had a violation, left a question unfinished, paid a cheater, or paid an incident twice or short. The wrong answers are within the limits, which are 0.8% in `stealth`, 0.2% in `third`, and 0.1% in `targeted` and `thrifty`.
In `targeted` the liars stopped 2.3% of their targets. Only `overload` and `worst` refused questions: 32% and 17% of them.
[H57](bugs/H57-more-limits-on-speed.md) and [H41](bugs/H41-the-wronged-wait-longer.md) have what we know of the misses.

We ran the four of seed 7243 with a miss or a wrong answer on `de4c28b2` too, which has fewer of the fixes, with the same seed. We did not trace the differences, and one seed does not tell them from chance.

| scenario | `de4c28b2` | `3700ed7b` | |
|---|---|---|---|
| `targeted`, p99 | 39.7 s | 42.7 s | the miss is new |
| `targeted`, wrong answers and targets stopped | 0.006% and 1.6% | 0.012% and 2.3% | within the limits in both |
| `wronged`, p99 | 38.4 s | 40.1 s | new on this seed, and [known on others](bugs/H41-the-wronged-wait-longer.md) |
| `overload`, p99 of those acknowledged | 63.6 s | 64.0 s | missed in both |
| `third`, wrong answers | 0.001% | 0.001% | within the limit in both |

**`large` did worse,** at `ac80d70a` on seed 5531: it [refused 5% of its questions, and had 21 violations](bugs/V38-large-refuses-and-blames-slowness.md).

## Earlier measurements

Each had its own runs of `fb83952`, and fewer of the fixes. The waits are medians.

| after | seed | wait p99, before and after | pages and seats | CPU | memory |
|---|---|---|---|---|---|
| `c813332` | 8501 | 14.66 s, 15.64 s (+7%) | +10% | +5% | +12% |
| `6fdd1701` | 9317 | 14.77 s, 15.51 s (+5%) | +10% | +8% | +13% |
| `98afece0` | 9317 | 14.91 s, 16.36 s (+10%) | +10% | +8% | +14% |
| `3700ed7b` | 7243 | 15.80 s, 19.63 s (+24%) | +8% and +9% | +8% | +19% |

With `3700ed7b` the host disturbed all six runs, and the p99 ranged from 15.75 to 22.09 s before, and from 18.49 to 22.52 s after.
Two of its runs of `fb83952` missed the story's p99, as did one of `98afece0`'s, with 240 s, which is what a clear claim counts as when it ends undetermined.
The cost in pages and seats has hardly changed. That in CPU has doubled since `3700ed7b`, and that in memory has grown. We did not trace why.

## What this does not show

- **The commits after `eae0cd4c` are not measured here.** They change how pages are read, how votes' reports are counted and paced, and webhooks. Each simulation lacks every fix after its own commit.
- **The peak at 400 real validators [is missed](short-of-processors.md), and has not been run again.** It fell short of processors, and the fixes take more of them. Nor was 200 run again.
- **The benchmark's clients take one node's word for reads** (`TakeOneWord`), since the checker judges each node's replies. They still check every proof.
  An SDK otherwise asks over a third of its nodes before it believes an open status, and that load is not in these figures.
- With real validators it is one scenario and one seed, with stubs for models and pages. The ranges show how runs differ, and not how seeds do.
- The validators, the world and the load shared the machine, so this does not show the wait with processors to spare.
