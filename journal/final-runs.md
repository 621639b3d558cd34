# Every scenario, on the second design

These used seeds that had not been used before. The p99 is of the questions that were acknowledged. [short-of-processors](short-of-processors.md) has the runs with 400 real validators.

Steering changed three times while they ran, between 1b6d2fa and 16c45e5: a short pause no longer renews a last chance, thrifty contracts get fewer spares, and a bare
majority of a very small network reads again. The first two seeds of `sim` are from before those changes, and the last from after. `thrifty` is shown only with its change. Before it, one seed of two read just over the limit of 30 pages.

## In simulated time, at 400 validators

`tallyhall-lab sim --scenario scenarios/NAME.yaml --seed N`, with seeds from 7101 and 1 s to the log. Where runs differ, the best and the worst are shown. `smoke` has seven validators.

| scenario | runs | p50, s | p99, s | pages read | violations | cheaters paid | limits missed, with the worst figure |
|---|---|---|---|---|---|---|---|
| peak | 5 | 14.2 to 14.8 | 27.1 to 29.3 | 40.6 to 41.1 | 0 | 0 | `story_wait_p99_s` 43.11 (1 of 5) |
| book | 5 | 7.6 | 19.1 to 19.9 | 5.6 to 6.0 | 0 | 0 | none |
| thrifty | 3 | 16.3 to 16.7 | 32.8 to 33.8 | 28.9 to 29.6 | 0 | 0 | none |
| story | 5 | 13.0 to 13.1 | 25.5 to 26.7 | 47.1 to 53.2 | 0 | 0 | none |
| messy | 2 | 14.6 to 15.3 | 28.9 to 30.7 | 51.6 to 52.3 | 0 | 0 | none |
| patient | 2 | 311.0 to 311.4 | 460.3 to 462.1 | 36.4 to 36.5 | 0 | 0 | none |
| appeals | 5 | 23.0 to 23.2 | 30.1 to 35.7 | 62.4 to 63.4 | 0 | 0 | none |
| overload | 5 | 33.9 to 34.4 | 52.5 to 53.9 | 27.3 to 27.5 | 0 | 0 | none |
| faults | 5 | 19.5 to 20.8 | 42.7 to 44.6 | 49.4 to 53.2 | 0 | 0 | none |
| outage | 5 | 51.8 to 74.5 | 155.0 to 179.8 | 35.5 to 52.5 | 0 | 0 | `refused_share` 0.01535 (1 of 5) |
| brownout | 2 | 13.6 to 13.9 | 33.5 to 34.0 | 52.6 to 53.4 | 0 | 0 | none |
| withhold | 5 | 15.5 to 16.0 | 30.9 to 31.8 | 48.1 to 48.5 | 0 | 0 | none |
| third | 5 | 15.5 to 15.8 | 29.3 to 31.1 | 51.3 to 51.9 | 0 | 0 | none |
| worst | 5 | 18.2 to 20.2 | 34.0 to 37.9 | 41.9 to 42.4 | 0 | 0 | none |
| cheaters | 5 | 12.6 | 20.1 to 20.4 | 39.1 to 39.4 | 0 | 0 | none |
| targeted | 5 | 13.6 to 14.1 | 34.2 to 35.6 | 32.1 to 32.7 | 0 | 0 | none |
| wronged | 5 | 13.6 to 14.0 | 33.2 to 36.4 | 31.3 to 31.5 | 0 | 0 | none |
| stealth | 5 | 15.6 to 17.3 | 35.8 to 39.6 | 23.7 to 24.5 | 0 | 0 | none |
| smoke | 5 | 10.8 to 11.4 | 21.5 to 23.2 | 18.8 to 19.6 | 0 | 0 | none |

- `peak` missed its story's p99, of 35 s, on a seed whose story has its busiest places on the template with a cause in words ([why that is slow](steering.md#seconds-against-pages)). A seed that we tuned on also misses the median, by about 0.1 s.
- `outage` refused 1.5% on one seed, where the limit is 0.5%. It read half as many pages again as on the others, and we have not found why.
- `large` was not run again. At 63fdc6e it met its limits once, with a p99 of 19.5 s and 5.1 pages.
- [Two single attacks](liars-under-hearings.md#each-attack-again-on-the-finished-rules) miss their scenarios' limits on the wait.

## On real processes, at 40 validators

`tallyhall-lab bench --scenario scenarios/NAME.yaml --validators 40 --seed 7301`, each once. The machine of 32 cores ran the tests and other runs at the same time.

| scenario | machines | p50, s | p99, s | pages read | cores | memory, MB | violations | cheaters paid | limits missed |
|---|---|---|---|---|---|---|---|---|---|
| story | 4 of 8 cores | 8.0 | 14.9 | 34.7 | 0.35 | 621 | 0 | 0 | none |
| messy | 4 of 8 cores | 8.5 | 16.2 | 32.8 | 0.39 | 1011 | 0 | 0 | none |
| patient | 1 of 32, shared | 334.8 | 526.4 | 28.6 | 0.34 | 1104 | 0 | 0 | `accepted_p99_s` 114.6 |
| appeals | 4 of 8 cores | 12.6 | 19.1 | 47.3 | 0.45 | 1182 | 0 | 0 | none |
| overload | 1 of 32, shared | 26.2 | 47.7 | 20.9 | 0.34 | 837 | 0 | 0 | none |
| faults | 1 of 32, shared | 9.8 | 31.9 | 32.1 | 0.31 | 679 | 0 | 0 | none |
| outage | 1 of 32, shared | 38.5 | 139.8 | 24.3 | 0.24 | 587 | 0 | 0 | none |
| brownout | 1 of 32, shared | 7.8 | 16.0 | 29.6 | 0.36 | 420 | 0 | 0 | none |
| withhold | 4 of 8 cores | 8.6 | 17.6 | 34.9 | 0.40 | 1140 | 0 | 0 | none |
| third | 4 of 8 cores | 8.6 | 15.9 | 35.1 | 0.40 | 1008 | 0 | 0 | none |
| worst | 4 of 8 cores | 9.6 | 18.2 | 34.3 | 0.48 | 1489 | 0 | 0 | none |
| cheaters | 4 of 8 cores | 8.1 | 13.0 | 25.2 | 0.37 | 929 | 0 | 0 | none |
| targeted | 4 of 8 cores | 8.1 | 16.9 | 27.6 | 0.37 | 868 | 0 | 0 | none |
| wronged | 1 of 32, shared | 8.3 | 17.4 | 24.7 | 0.23 | 401 | 0 | 0 | none |
| stealth | 1 of 32, shared | 11.1 | 23.4 | 17.7 | 0.22 | 622 | 0 | 0 | none |
| wreckers | 1 of 32, shared | 8.5 | 15.3 | 30.7 | 0.30 | 490 | 0 | 0 | none |
| smoke | 1 of 32, shared | 7.0 | 14.2 | 31.6 | 0.37 | 339 | 0 | 0 | none |

`patient` ran while the machine had a load of about 100, which probably explains its miss. It was not run again. `thrifty` and `large` were not run, and `peak` and `book` are below.

## Against the first design, and the baseline

At 40 validators on one machine of 32 cores that ran nothing else, alternately, on seeds 7201 to 7203. Each figure is the median of three, with the range for the p99.
No run had a violation or paid a cheater.

| scenario | code | p50, s | p99, s | pages read | cores | memory, MB |
|---|---|---|---|---|---|---|
| `peak` | the first design, `7d4b82c` | 8.0 | 13.95 (13.1 to 14.0) | 34.5 | 0.41 | 457 |
| | hearings, `1b6d2fa` | 8.3 | 14.72 (14.7 to 15.7) | 32.3 | 0.51 | 650 |
| `peak` | the baseline, `d2a58dc` | 11.2 | 27.49 (26.9 to 30.2) | 21.1 | 0.48 | 280 |
| | hearings, `1b6d2fa` | 8.3 | 14.76 (14.8 to 15.4) | 32.4 | 0.50 | 641 |
| `book` | the first design, which has no `max_age` | 6.8 | 10.63 (10.5 to 10.8) | 7.4 | 0.32 | 400 |
| | hearings, `1b6d2fa` | 5.4 | 9.83 (9.8 to 10.1) | 3.7 | 0.31 | 430 |

So at this size hearings are 6% slower than the first design at the peak, and take about a quarter more CPU.

## The kernel

At 1b6d2fa, whose kernel is the final one, all six [explorations](kernel.md#exploring-it) passed. Its fuzzer found nothing in an unbroken hour on two workers, which was about 74,000 whole runs. All 40 planted faults fail a test.
