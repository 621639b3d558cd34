# The baseline

**Commit `d2a58dc`** is the first complete version: node, API, `bench`, `sim` and `check` all work, and the default
rules are `plain`. The ladder's code is already in it, untuned and not the default, because plain was built as a choice
of its parameters and not as a second protocol. Every figure here is for the plain rules, one run each, with each
scenario's own seed.

```sh
git checkout d2a58dc && go build ./cmd/tallyhall
./tallyhall sim   --scenario scenarios/peak.yaml
./tallyhall bench --scenario scenarios/peak.yaml --validators 40
```

## Sim, 400 validators, 1 s to reach the log

| scenario | wait p50 / p99, s | violations | cheaters paid | wrong share | seats | limits missed |
|---|---|---|---|---|---|---|
| peak | 16.7 / 37.2 | 0 | 0 of 2,658 | 0.0002 | 7.2 | p50, p99, story p99, accepted p50, ambiguous final |
| story | 15.3 / 36.2 | 0 | 0 of 713 | 0.0002 | 7.5 | story p99 |
| withhold | 23.1 / 73.6 | **9** | 0 of 1,454 | 0.0001 | 7.7 | violations, p99, accepted p50 |
| appeals | 31.9 / 86.6 | 0 | **1** of 1,798 | 0.0001 | 10.7 | cheaters, p99, hottest p99, accepted p50 |
| overload | 33.3 / refused | 0 | 0 of 1,812 | 0.0002 | 7.9 | none |
| cheaters | 14.4 / 28.8 | 0 | **1,580** of 14,688 | 0.012 | 6.6 | cheaters, wrong, wrong by class |
| third | 21.1 / 60.5 | **1** | **49** of 4,383 | 0.052 | 8.5 | violations, cheaters, wrong, wrong by class, p99 |
| worst | 21.1 / 80.5 | 0 | **268** of 13,529 | 0.030 | 8.4 | cheaters, wrong, wrong by class |
| faults | 23.2 / 62.9 | 0 | **1** of 1,847 | 0.0004 | 7.7 | cheaters |
| smoke | 16.2 / 34.7 | **1** | 0 of 1,721 | 0.0001 | 7.2 | violations |

Every violation is of promise 1: a question still open when the drain ended. Plain waits out 8 s deadlines, round after
round. `cheaters` pays 10.8% of frauds, over all rounds; the design's 6.8% is for the first alone. The cheaters paid in
`appeals` and `faults` had no cheating liars to help them, only models that erred together.

## Bench, 40 validators, on 4 machines of 8 cores

| scenario | wait p50 / p99, s | violations | cheaters paid | wrong share | seats | limits missed |
|---|---|---|---|---|---|---|
| peak | 11.2 / 25.9 | 0 | 0 of 263 | 0.00004 | 7.2 | ambiguous final |
| story | 10.2 / 23.8 | 0 | 0 of 66 | 0.0001 | 7.3 | none |
| withhold | 18.3 / 48.3 | 0 | 0 of 132 | 0.0001 | 7.6 | p99, accepted p50 |
| appeals | 19.0 / 34.7 | 0 | 0 of 184 | 0.0001 | 10.6 | none |
| overload | 26.4 / refused | 0 | **1** of 163 | 0.0001 | 7.8 | cheaters |
| cheaters | 9.5 / 18.4 | 0 | **131** of 1,524 | 0.010 | 6.7 | cheaters, wrong, wrong by class |
| third | 13.4 / 41.2 | 0 | **3** of 454 | 0.059 | 8.2 | cheaters, wrong, wrong by class |
| worst | 14.2 / 43.7 | 0 | **23** of 1,336 | 0.025 | 8.3 | cheaters, wrong, wrong by class |
| faults | 17.0 / 45.3 | 0 | 0 of 183 | 0.0002 | 7.6 | none |
| smoke | 9.4 / 23.3 | 0 | 0 of 161 | 0.0003 | 7.2 | none |

`peak` took 0.32 core and 378 MB a validator, and 1,295 bytes of log a question.

## How far sim and bench differ at 40

| scenario | sim p50 / p99 | bench p50 / p99 | sim with `--log-delay 200ms` | seats: sim, bench |
|---|---|---|---|---|
| peak | 16.4 / 36.7 | 11.2 / 25.9 | 11.4 / 26.0 | 7.27, 7.21 |
| cheaters | 14.4 / 28.6 | 9.5 / 18.4 | 10.0 / 19.9 | 6.64, 6.65 |
| withhold | 22.4 / 56.6 | 18.3 / 48.3 | 18.4 / 108.3 | 7.62, 7.62 |
| story | 15.3 / 36.4 | 10.2 / 23.8 | | 7.49, 7.29 |
| appeals | 28.4 / 43.9 | 19.0 / 34.7 | | 10.6, 10.6 |
| overload | 32.1 / refused | 26.4 / refused | | 7.90, 7.79 |
| third | 18.9 / 53.7 | 13.4 / 41.2 | | 8.33, 8.24 |
| worst | 20.2 / 55.6 | 14.2 / 43.7 | | 8.31, 8.26 |
| faults | 21.9 / 53.5 | 17.0 / 45.3 | | 7.68, 7.56 |
| smoke | 15.1 / 33.7 | 9.4 / 23.3 | | 7.19, 7.18 |

Sim is 4 to 9 s slower at the median, and the cause is its default of 1 s to reach the log: forty real validators take
about 0.2 s. Given that delay, the medians agree within 0.5 s. The p99 of `withhold` does not agree, and is not stable
either: one question that takes many rounds on the busiest contract can set it. Seats agree within 3%.
