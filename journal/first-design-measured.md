# The first design, measured

These are the figures of the first design, up to `7d4b82c`. [PERFORMANCE.md](../docs/PERFORMANCE.md) has the present ones.

**The number** is the p99 wait from submission to final on [`peak`](../scenarios/peak.yaml), at full size: 400 validator
processes, 40,000 policies, and 2,000 questions a second plus a story of 30,000, with pauses and appeals. In the two runs of the latest
code that ran at that size it was **18.7 and 19.7 s**. Five runs of recent code gave 17.3 to 22.1 s, and each met every limit.

*Bench* means real processes, and *sim* the real hall and judges in simulated time. Models and pages are stubs in both.

## The targets

| target | measured | |
|---|---|---|
| p99 at most 30 s, with 2 cores and 2 GB a validator | 17.3 to 22.1 s; 4 validators on 8 cores; 1.55 GB (bench) | met |
| then toward 20 s | under it in three runs of five (bench) | partly |
| p99 at most 45 s when a tenth lose power | 22.9 and 29.0 s, none refused (bench) | met |
| p99 at most 45 s with an 80 ms round trip | **62.4 s** (bench, one run); 41.4 s with older code on quieter hosts ([why](distance.md)) | **missed by 17 s** |
| at most 1 core a validator | 1.00 in three runs; 1.04 and 1.05 in two (bench) | on the line, or 5% over |
| at most 800 bytes of log a question | 910 to 934 (bench) | missed by 15% ([why](log-bytes.md)) |
| cost within 1.5 times from 100,000 to 10 million results, with as many questions waiting | memory 1.0, applying a block 1.1, restart 1.3; **reads 1.6** at p50 and 2.8 at p99 ([Go benchmark](shelf.md#cost-as-more-questions-wait)) | missed for reads |
| one policy takes 500 questions a second | none refused, p99 15.3 s ([bench](reports/one-policy.json), 100 validators) | met |

After a full-size run of `bdf49bf` a node held about 1,470 bytes a question of results and vote records, and 1,810 of log, which is pruned.
[bottlenecks.md](bottlenecks.md) says why each miss is a miss, and [scaling.md](scaling.md) what comes next.

## Full-size runs (bench)

All were on 100 virtual machines of 8 cores and 32 GB, four validators to each, beside that machine's share of the world and the
load. Traffic went through tunnels, and the hosts were shared. On the busy ones, other tenants took about 3% of a typical machine's
time and a quarter of the worst one's, and each report notes that a machine was itself a limit. The last two rows are one commit
on two sets of machines, with two seeds. Each machine runs the first command, and one the second ([more](../docs/BENCHMARKS.md)):

```sh
tallyhall-lab bench --scenario scenarios/peak.yaml --seed 9002 --hosts m0,m1,…,m99 --shard I --start TIME --out results
tallyhall-lab bench merge gathered/ --report peak.json
```

| run | commit | wait p50 | **wait p99** | story p99 | seats | cores | memory | log bytes | checked history | limits missed |
|---|---|---|---|---|---|---|---|---|---|---|
| [seed 9002, busy hosts](reports/peak-400-seed-9002.json) | `317a3cd` | 11.1 s | **19.7 s** | 18.0 s | 16.5 | 1.00 | 1540 MB | 910 | 270,442 of 270,442 acknowledged; 0 unfinished; 0 violations; 0 of 2,705 frauds paid; wrong share 0 | none |
| [seed 9003, busy hosts](reports/peak-400-seed-9003.json) | `317a3cd` | 10.7 s | **18.7 s** | 17.6 s | 16.6 | 1.00 | 1546 MB | 916 | 269,572 of 269,572 acknowledged; 0 unfinished; 0 violations; 0 of 2,636 frauds paid; wrong share 0 | none |
| [seed 9001, busy hosts](reports/peak-400-seed-9001.json) | `1b73c43` | 11.5 s | **21.5 s** | 20.0 s | 16.9 | 1.04 | 1546 MB | 923 | 269,176 of 269,176 acknowledged; 0 unfinished; 0 violations; 0 of 2,735 frauds paid; wrong share 0 | none |
| [seed 9001 again, busy hosts](reports/peak-400-seed-9001-earlier.json) | `7efd32b` | 11.7 s | **22.1 s** | 20.4 s | 17.1 | 1.05 | 1545 MB | 934 | 269,176 of 269,176 acknowledged; 0 unfinished; 0 violations; 0 of 2,735 frauds paid; wrong share 0 | none |
| [seed 1101, quieter hosts](reports/peak-400-seed-1101.json) | `7efd32b` | 10.0 s | **17.3 s** | 16.8 s | 16.6 | 1.00 | 1549 MB | 925 | 269,561 of 269,561 acknowledged; 0 unfinished; 0 violations; 0 of 2,767 frauds paid; wrong share 3.73106e-06 | none |

**Nothing after `317a3cd` has run at this size on real machines.** The later changes are to close counts, to questions that cannot be
agreed, and to networks that fall behind. In sim at 400 and in bench at 40 the peak's wait [is about what it was](#every-scenario).
Before the work in steps 10 to 12 of [bottlenecks.md](bottlenecks.md), `bdf49bf` gave [21.8](reports/peak-400-seed-503.json),
[21.0](reports/peak-400-seed-504.json) and [22.4 s](reports/peak-400-seed-505.json) on yet other machines, and older commits [20.7](reports/peak-400-seed-12.json),
[22.1](reports/peak-400-seed-501.json) and [24.0 s](reports/peak-400-seed-502.json), the last two with too many seats.

### Power loss, and distance

Ten machines [lost power](../docs/BENCHMARKS.md#cutting-a-machines-power) at 54 s, in the middle of the story, and were started again at 75 s. Their
validators all caught up, in 11 to 51 s. Seed 1102 ran with `--recovery 45s`, a weaker check, which it did not need. The target for these runs is 45 s, and not the scenario's own limits.

| run | commit | wait p50 | **wait p99** | story p99 | seats | cores | memory | log bytes | checked history | limits missed |
|---|---|---|---|---|---|---|---|---|---|---|
| [power loss, seed 9005, busy hosts](reports/peak-400-power-9005.json) | `317a3cd` | 14.4 s | **29.0 s** | 26.1 s | 19.5 | 1.03 | 1551 MB | 1,016 | 269,327 of 269,327 acknowledged; 0 unfinished; 0 violations; 0 of 2,695 frauds paid; wrong share 0 | none |
| [power loss, seed 1102, quieter hosts](reports/peak-400-power-1102.json) | `7efd32b` | 12.0 s | **22.9 s** | 22.0 s | 18.4 | 1.00 | 1550 MB | 981 | 270,159 of 270,159 acknowledged; 0 unfinished; 0 violations; 0 of 2,704 frauds paid; wrong share 0 | none |
| [80 ms, seed 9006, busy hosts](reports/peak-400-80ms-9006.json) | `317a3cd` | 31.0 s | **62.4 s** | 63.2 s | 19.1 | 0.94 | 1552 MB | 1,129 | 269,680 of 269,680 acknowledged; 0 unfinished; 0 violations; 0 of 2,796 frauds paid; wrong share 0 | `accepted_p50_s`, `ack_p99_s`, `appeals_late_share`, `story_wait_p99_s`, `wait_p50_s`, `wait_p99_s` |
| [80 ms, seed 201, quieter hosts](reports/peak-400-80ms.json) | `c24e178` | 21.6 s | **41.4 s** | 37.7 s | 17.7 | 0.77 | 1545 MB | 1,161 | 270,045 of 270,045 acknowledged; 0 unfinished; 0 violations; 0 of 2,710 frauds paid; wrong share 0 | `accepted_p50_s`, `ack_p99_s`, `story_wait_p99_s`, `wait_p50_s`, `wait_p99_s` |

## Against load

![p99 against load](reports/load.svg)

This is [`quiet-day`](../scenarios/extra/quiet-day.yaml) with `--rate` and `--duration 90s`, at `317a3cd`. In sim the models are the
limit, and it first refuses at 4,500 questions a second. These sims charge nothing for CPU, and 400 real validators would run out of that
far sooner. Forty real ones were queueing at 475 and refusing at 550; in both runs a machine was itself a limit.

## Against size (bench, `317a3cd`)

![cost against size](reports/cost.svg)

| validators | wait p50 / p99 | seats | cores | memory | log bytes a question |
|---|---|---|---|---|---|
| [40](reports/peak-40-seed-9101.json) | 8.3 / 13.6 s | 13.1 | 0.37 | 885 MB | 1,176 |
| [100](reports/peak-100-seed-9301.json) | 8.2 / 13.4 s | 14.1 | 0.62 | 1128 MB | 1,049 |
| 400 | 11.1 / 19.7 s | 16.5 | 1.00 | 1540 MB | 910 |

Each validator judges as much at every size, but applies everyone's votes. Memory is mostly garbage that is left until 1.5 GB.

## Against the baseline (bench)

`peak` at 40 validators on one machine of 32 cores, alternately, three times each. The [baseline](baseline.md) has the plain rules.

| commit | wait p50 | wait p99 | seats | cores | limits missed |
|---|---|---|---|---|---|
| `d2a58dc` | 11.1 s | 27.0 s (26.8 to 28.0) | 7.2 | 0.48 | `ambiguous_final_share` |
| `f835eb6` | 7.9 s | 13.8 s (13.7 to 14.1) | 13.0 | 0.39 | none |

## Every scenario

These seeds had not been used before. Waits are in seconds, and p99 is of the questions that were acknowledged. Figures for plain are
the baseline's, from one run with the scenario's own seed.

**The final code,** `7f62f22`, with seeds 9903 and 9904 in sim, and 9912 in bench. The last two columns are of `9ce514c`, which lacks only its last change to the hall, with
seeds 9901, 9902 and 9911. Each bench run had a machine of 32 cores. All 60 runs met their limits, with no violation and no cheater paid.

| scenario | sim at 400: p50, worst | p99 | bench at 40: p50 | p99 | sim before: p99 | bench before: p99 |
|---|---|---|---|---|---|---|
| peak | 13.6 | **26.0, 25.0** | 8.1 | **13.4** | 23.1, 24.3 | 13.1 |
| story | 12.7 | **22.2, 25.3** | 7.7 | **12.5** | 21.4, 22.4 | 12.2 |
| withhold | 13.9 | **27.9, 27.5** | 8.1 | **14.4** | 26.2, 26.6 | 14.1 |
| appeals | 19.5 | **30.1, 25.7** | 9.5 | **14.1** | 25.6, 26.7 | 14.5 |
| overload | 36.3 | **43.0, 42.5** | 24.7 | **32.7** | 43.3, 43.3 | 33.9 |
| cheaters | 12.3 | **27.1, 26.2** | 7.7 | **12.5** | 26.0, 25.3 | 12.6 |
| third | 13.4 | **26.6, 25.6** | 7.9 | **12.8** | 23.8, 24.9 | 13.0 |
| worst | 19.4 | **35.1, 33.4** | 8.0 | **13.1** | 31.7, 32.4 | 13.1 |
| faults | 21.0 | **47.9, 46.0** | 10.3 | **32.2** | 45.3, 45.5 | 31.0 |
| smoke | 14.2 | **25.7, 24.6** | 6.1 | **12.7** | 23.6, 24.2 | 13.5 |

- The two commits differ by their seeds, not their code: with seeds swapped, four scenarios gave the same p99 on both.
- `overload` refused 44% in sim, and 38 to 40% in bench. `faults` refused 0.002% in one sim. It restarts every validator, so bench could not count the log's bytes there.
- Bench gave no wrong answer. In sim, `third` got up to 3.5 in 100,000 wrong, and `worst` 4 in a million.
- **`peak` has not run at full size on this code.**

One earlier bench run of `peak` failed, at `f7b77ed`: the machine's disk filled, 32 of the 40 validators stopped, and 1,559 questions were left open. Its two
violations of order [were the checker's](full-disk.md). All 40 disks show that each pair became final in the same block.

The fuller tables below are of older code.

**Sim, 400 validators, 1 s to the log,** at `f5f54da`; seed 9702, and for `withhold` also 9703 and 9704:

| scenario | runs | p50, worst | p99, best to worst | plain's p99 | refused, worst | seats (plain) | wrong share, worst (plain) | cheaters paid (plain) | violations | limits missed |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 1 | 13.7 | 23.8 | 37.2 | 0% | 16.6 (7.2) | 0 (0.00019) | 0 (0) | 0 | none |
| story | 1 | 12.6 | 21.4 | 36.2 | 0% | 21.5 (7.5) | 0 (0.00017) | 0 (0) | 0 | none |
| withhold | 3 | 13.9 | 25.8 to 26.5 | 73.6 | 0% | 18.8 (7.7) | 0 (0.0001) | 0 (0) | 0 | none |
| appeals | 1 | 19.5 | 26.6 | 86.6 | 0% | 20.6 (10.7) | 0 (0.00013) | 0 (1) | 0 | none |
| overload | 1 | 36.4 | 43.6 | 49.8 | 44.1% | 14.7 (7.9) | 0 (0.00015) | 0 (0) | 0 | none |
| cheaters | 1 | 12.4 | 25.2 | 28.8 | 0% | 16.4 (6.6) | 0 (0.012) | 0 (1580) | 0 | none |
| third | 1 | 13.3 | 24.6 | 60.5 | 0% | 20.5 (8.5) | 2.8e-05 (0.052) | 0 (49) | 0 | none |
| worst | 1 | 19.7 | 33.2 | 80.5 | 0% | 23.7 (8.4) | 0 (0.03) | 0 (268) | 0 | none |
| faults | 1 | 21.3 | 45.1 | 62.9 | 0.00111% | 20.3 (7.7) | 0 (0.00037) | 0 (1) | 0 | none |
| smoke | 1 | 14.2 | 23.5 | 34.7 | 0% | 18.2 (7.2) | 0 (8.8e-05) | 0 (0) | 0 | none |

**Bench, 40 validators on 3 machines,** at `f5f54da`, seed 9701:

| scenario | runs | p50, worst | p99, best to worst | plain's p99 | refused, worst | seats (plain) | wrong share, worst (plain) | cheaters paid (plain) | violations | limits missed |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 1 | 8.0 | 13.5 | 25.9 | 0% | 13.2 (7.2) | 0 (3.7e-05) | 0 (0) | 0 | none |
| story | 1 | 7.7 | 12.5 | 23.8 | 0% | 17.5 (7.3) | 0 (0.00014) | 0 (0) | 0 | none |
| withhold | 1 | 8.1 | 14.5 | 48.3 | 0% | 12.4 (7.6) | 0 (7e-05) | 0 (0) | 0 | none |
| appeals | 1 | 9.7 | 14.7 | 34.7 | 0% | 16.3 (10.6) | 0 (5.6e-05) | 0 (0) | 0 | none |
| overload | 1 | 24.0 | 30.8 | 40.1 | 38.6% | 11.6 (7.8) | 0 (8.7e-05) | 0 (1) | 0 | none |
| cheaters | 1 | 7.8 | 12.7 | 18.4 | 0% | 10.9 (6.6) | 0 (0.01) | 0 (131) | 0 | none |
| third | 1 | 7.9 | 13.1 | 41.2 | 0% | 12.5 (8.2) | 0 (0.059) | 0 (3) | 0 | none |
| worst | 1 | 8.0 | 13.6 | 43.7 | 0% | 13.9 (8.3) | 0 (0.025) | 0 (23) | 0 | none |
| faults | 1 | 12.1 | 34.4 | 45.3 | 0% | 14.2 (7.6) | 0 (0.00017) | 0 (0) | 0 | none |
| smoke | 1 | 6.1 | 12.8 | 23.3 | 0% | 14.0 (7.2) | 0 (0.0003) | 0 (0) | 0 | none |

**More seeds, on the two commits before:** the p99 from best to worst, and the number of runs. None had a violation or paid a cheater.

| scenario | sim, `f835eb6` | bench, `f835eb6` | sim, `317a3cd` | bench, `317a3cd` |
|---|---|---|---|---|
| peak | 22.9 to 23.8 (5) | 13.7 to 14.9 (3) | 23.1 to 23.5 (5) | 13.4 to 13.8 (3) |
| story | 21.0 to 21.6 (5) | 12.7 to 14.0 (3) | 20.9 to 24.3 (5) | 12.7 to 13.6 (3) |
| withhold | 25.8 to 27.2 (10) | 14.9 to 15.8 (3) | 26.1 to 83.5 (5; **2 missed**) | 14.3 to 14.7 (3) |
| appeals | 25.4 to 26.7 (5) | 14.3 to 15.9 (3) | 25.4 to 26.1 (5) | 14.6 to 15.0 (3) |
| overload | 43.0 to 44.1 (5) | 31.2 to 31.5 (3) | 43.0 to 43.8 (5) | 29.3 to 31.3 (3) |
| cheaters | 24.9 to 25.0 (2) | 13.1 (1) | 24.2 to 25.0 (3) | 13.0 (1) |
| third | 23.7 to 23.8 (2) | 13.5 (1) | 23.8 to 24.1 (3) | 13.3 (1) |
| worst | 31.5 to 33.7 (2) | 15.4 (1) | 31.4 to 32.2 (3) | 13.5 (1) |
| faults | 45.0 to 45.5 (2) | 33.9 (1) | 43.5 to 45.7 (3) | 32.7 (1) |
| smoke | 23.4 to 23.5 (2) | 13.4 (1) | 23.4 to 25.1 (3) | 13.3 (1) |

The two misses of `withhold` are what those commits mend ([why](stalled-reveals.md#a-withholder-that-is-paused)). At `f5f54da`
their seeds give 26.2 to 27.1 s.

With no story and no liars, a question takes 14.2 seats (sim, 400 validators), and about 15 near saturation.

## When the world differs (sim)

`tallyhall-lab sim grid` holds 56 variations of the scenarios to their limits, at 100 validators. On one seed 48 met them all, and none had a
violation or paid a cheater. [The grid](grid.md) has the table, and the cause of each miss: two sources of which one is false,
a story over a thousand places, four sources, slow models, a committee of eleven, and one seed on which the rule against injections denies claims. `peak` with a skew of 1.2 also misses its
p50, by 1.7 s ([the floor](busy-contracts.md#the-floor-under-very-uneven-traffic)).
