# Every scenario, on the second design

These ran at `63fdc6e`, with seeds that had not been used before. Later commits change only how the log handles a proposal and a failed sync.
The p99 is of the questions that were acknowledged. [short-of-processors](short-of-processors.md) has the runs with 400 real validators.

## In simulated time, at 400 validators

`tallyhall-lab sim --scenario scenarios/NAME.yaml --seed N`, with seeds from 4101 and 1 s to the log. Where runs differ, the best and the worst are shown.

| scenario | runs | p50, s | p99, s | pages read | violations | cheaters paid | limits missed, with the worst figure |
|---|---|---|---|---|---|---|---|
| peak | 5 | 14.3 to 14.7 | 27.8 to 28.8 | 42.7 to 43.5 | 0 | 0 | none |
| book | 5 | 7.6 | 19.9 to 21.0 | 6.4 to 6.7 | 0 | 0 | none |
| thrifty | 5 | 16.3 to 16.6 | 35.9 to 38.3 | 29.2 to 31.1 | 0 | 0 | `wait_p99_s` 38.27 (5 of 5); `pages_read_per_question` 31.07 (1 of 5) |
| story | 5 | 12.8 to 13.0 | 25.6 to 28.6 | 48.2 to 51.9 | 0 | 0 | none |
| messy | 5 | 14.6 to 15.1 | 29.0 to 30.2 | 55.5 to 56.4 | 0 | 0 | none |
| large | 1 | 7.5 | 19.5 | 5.1 | 0 | 0 | none |
| patient | 2 | 311.0 to 311.3 | 460.8 to 463.1 | 40.6 to 40.7 | 0 | 0 | none |
| appeals | 5 | 22.4 to 22.6 | 30.1 to 31.5 | 72.1 to 73.1 | 0 | 0 | none |
| overload | 5 | 36.1 to 36.9 | 53.4 to 56.0 | 29.3 to 29.7 | 0 | 0 | none |
| faults | 5 | 23.1 to 32.0 | 46.5 to 92.8 | 60.6 to 83.1 | 0 | 0 | `acknowledged_wait_p99_s` 92.76 (1 of 5) |
| outage | 2 | 90.4 to 112.6 | 200.4 to 237.3 | 71.5 to 82.1 | 0 | 0 | `refused_share` 0.055 (2 of 2); `acknowledged_wait_p99_s` 237.3 (2 of 2) |
| brownout | 5 | 13.6 to 14.0 | 34.1 to 36.3 | 51.1 to 52.9 | 0 | 0 | none |
| withhold | 5 | 15.6 to 15.9 | 35.0 to 37.0 | 53.8 to 55.0 | 0 | 0 | none |
| third | 5 | 15.4 to 15.8 | 32.9 to 34.7 | 56.4 to 57.2 | 0 | 0 | none |
| worst | 5 | 20.8 to 27.2 | 45.8 to 52.8 | 42.3 to 50.5 | 0 | 0 | none |
| cheaters | 5 | 12.6 to 12.7 | 20.4 to 20.5 | 39.2 to 39.6 | 0 | 0 | none |
| targeted | 5 | 13.5 to 13.8 | 33.2 to 34.8 | 32.8 to 33.1 | 0 | 0 | none |
| wronged | 5 | 13.5 to 13.7 | 33.1 to 37.2 | 31.8 to 32.2 | 0 | 0 | none |
| stealth | 5 | 15.4 to 16.4 | 35.0 to 38.0 | 29.4 to 30.7 | 0 | 0 | none |
| smoke | 5 | 10.8 to 11.4 | 22.0 to 24.2 | 19.2 to 20.1 | 0 | 0 | none |

- `outage` misses at this size, because the models cannot work off a backlog while 30% of the validators are dead ([what we tried](short-of-processors.md#resuming-after-an-outage)).
- `thrifty` misses its wait on every seed, by up to 3.3 s. We have not found why one seed of `faults` took 93 s.
- In `targeted` a third of the validators stopped 1.3 to 1.9% of the chosen claims, where the limit is 3%.
- `patient`, `outage` and `large` ran on fewer than five seeds.

## On real processes, at 40 validators

`tallyhall-lab bench --scenario scenarios/NAME.yaml --validators 40 --seed 3301`, each once, on five machines of 8 cores.

| scenario | p50, s | p99, s | pages read | cores | memory, MB | violations | cheaters paid | limits missed |
|---|---|---|---|---|---|---|---|---|
| book | 5.4 | 10.5 | 4.0 | 0.34 | 419 | 0 | 0 | none |
| thrifty | 10.1 | 19.3 | 20.7 | 0.49 | 599 | 0 | 0 | none |
| story | 7.9 | 14.7 | 35.7 | 0.37 | 378 | 0 | 0 | none |
| messy | 8.5 | 15.9 | 35.0 | 0.42 | 493 | 0 | 0 | none |
| appeals | 11.2 | 16.8 | 47.3 | 0.47 | 614 | 0 | 0 | none |
| overload | 26.6 | 46.5 | 21.8 | 0.38 | 954 | 0 | 0 | none |
| faults | 11.4 | 33.2 | 38.8 | 0.40 | 609 | 0 | 0 | none |
| outage | 40.5 | 138.9 | 29.1 | 0.30 | 608 | 0 | 0 | none |
| brownout | 8.1 | 16.9 | 29.5 | 0.43 | 443 | 0 | 0 | `honest_benched_share` 0.1111 |
| withhold | 8.5 | 16.4 | 36.9 | 0.43 | 537 | 0 | 0 | none |
| third | 8.3 | 15.3 | 33.9 | 0.43 | 491 | 0 | 0 | none |
| worst | 8.5 | 15.7 | 33.6 | 0.52 | 696 | 0 | 0 | none |
| cheaters | 7.8 | 12.6 | 24.3 | 0.37 | 410 | 0 | 0 | none |
| targeted | 8.1 | 16.6 | 27.1 | 0.41 | 420 | 0 | 0 | none |
| wronged | 8.0 | 16.5 | 24.8 | 0.39 | 403 | 0 | 0 | none |
| stealth | 9.4 | 19.2 | 23.0 | 0.46 | 573 | 0 | 0 | none |
| wreckers | 8.5 | 14.9 | 29.8 | 0.41 | 471 | 0 | 0 | none |
| smoke | 7.1 | 14.0 | 32.3 | 0.43 | 351 | 0 | 0 | none |

- `brownout` benched 11% of its honest validators at once, probably [as they came back from its outage](benching-the-honest.md#after-an-outage).
- `patient` was stopped 13 minutes into its 20, with 3 of one machine's 12,018 questions still open, so it has no report. Each appeal opens another window of five minutes, so that was no sign of a hang. A later copy with a fifth of the duration, window and drain, on 12 validators, ended by itself after 147 s with a clean report. `large` was not run.

## Against the first design

`peak` at 40 validators, alternately on the same five machines. The last seed had five others.

| code | p50, s | p99, s | pages read | cores | memory, MB | violations | cheaters paid | limits missed |
|---|---|---|---|---|---|---|---|---|
| `7d4b82c`, seed 3401 | 8.1 | 13.5 | 34.7 | 0.41 | 469 | 0 | 0 | none |
| `7d4b82c`, seed 3402 | 8.1 | 13.1 | 34.4 | 0.42 | 441 | 0 | 0 | none |
| `7d4b82c`, seed 3403 | 7.9 | 13.5 | 33.9 | 0.39 | 437 | 0 | 0 | none |
| hearings, seed 3401 | 8.5 | 15.3 | 33.5 | 0.52 | 671 | 0 | 0 | none |
| hearings, seed 3402 | 8.5 | 15.0 | 32.5 | 0.52 | 646 | 0 | 0 | none |
| hearings, seed 3403 | 8.3 | 15.5 | 32.6 | 0.49 | 702 | 0 | 0 | none |

The medians of p99 are 13.5 and 15.3 s, so hearings are 13% slower at this size, and take about a quarter more CPU.

## The kernel's fuzzer

It found nothing in 24 minutes on two workers, when the machine's disk filled, nor in 15 minutes on four workers with the final code. That is about 65,000
whole runs of the kernel, and not the unbroken hour that we wanted. All 39 planted faults fail a test.
