# The mended count, at 400 validators

The fixes of the [H series](bugs/README.md) changed the count's rules. These are all the runs that were finished on the mended rules at that size.
**None paid a cheater or broke a promise, and each kept its limits on wrong and stopped claims. `wronged` missed its limit on the wait on two seeds of three.**

## In simulated time

`tallyhall-lab sim --scenario scenarios/NAME.yaml --seed N`, on seeds that had not been used before. Seeds from 8201 ran at `10d9c1f`. Seed 8101 had the same count, but not yet
the [wait for a passage](bugs/X3-answer-without-articles.md). Later fixes of other things are not measured. Some touch the count: [M27](bugs/M27-amendment-between-readings.md), the rounds of a fresh draw, and H38 to H40.

| scenario | seed | questions | wrong | clear claims undetermined, worst class | targets stopped | p99, s | seats | limits missed |
|---|---|---|---|---|---|---|---|---|
| `cheaters` | 8201 | 143,838 | 0 | 0 |  | 22.3 | 21.7 | none |
| `cheaters` | 8202 | 144,185 | 0 | 0 |  | 22.5 | 21.8 | none |
| `cheaters` | 8203 | 143,410 | 0 | 0 |  | 22.2 | 21.1 | none |
| `targeted` | 8101 | 143,790 | 0.0098% | 0.26% | 1.8% | 37.3 | 18.0 | none |
| `targeted` | 8201 | 143,838 | 0.0098% | 0.18% | 1.4% | 39.2 | 17.5 | none |
| `targeted` | 8202 | 144,185 | 0.0084% | 0.17% | 1.3% | 37.9 | 22.4 | none |
| `targeted` | 8203 | 143,410 | 0.0049% | 0.17% | 1.1% | 39.2 | 19.4 | none |
| `wronged` | 8101 | 143,790 | 0 | 0 | 0 | 42.5 | 17.0 | `wait_p99_s`, of 40 |
| `wronged` | 8201 | 143,838 | 0 | 0 | 0 | 41.0 | 17.4 | `wait_p99_s`, of 40 |
| `wronged` | 8202 | 144,185 | 0 | 0 | 0 | 38.8 | 17.6 | none |
| `stealth` | 8101 | 240,537 | 0.54% | 0 |  | 39.0 | 18.9 | none |
| `stealth` | 8201 | 239,769 | 0.52% | 0 |  | 37.9 | 19.0 | none |
| `stealth` | 8202 | 240,277 | 0.51% | 0 |  | 39.0 | 19.2 | none |
| `corrections` | 8101 | 11,933 | 0 | 0 |  | 38.4 | 62.6 | none |
| `corrections` | 8201 | 11,995 | 0 | 0 |  | 39.1 | 61.8 | none |

- **The waits have grown.** [Before the fixes](final-runs.md), the p99 was 33 to 36 s on `wronged`, 34 to 36 s on `targeted`, and 20 s on `cheaters`. On seed 8101, most of the slowest claims of `wronged`
  waited for an appeal that was read three times. Ambiguous claims, which are now read up to five times, took over a quarter of all seats. Nothing was tuned to win that back.
- **Most targets that were stopped ended undetermined,** 37 of 51 on seed 8101. We take those for hard questions, which [promise 7 does not cover](../docs/LIMITS.md#no-answer-or-a-late-one): `wronged` has no hard ones, and lost none.
- Among 40, `corrections` left no clear claim undetermined on seeds 8201 to 8205.

### The wait in `wronged`

Are the five readings of an ambiguous claim needless? We ran seed 8101 with `--steer repeats=1`, which allows two, beside the default. These runs are smaller than 400, where it was not tried.

| scenario | validators | readings | p99, s | seats | clear claims undetermined, worst class |
|---|---|---|---|---|---|
| `wronged` | 100 | 5 | 34.3 | 17.9 | 0 |
| `wronged` | 100 | 2 | 33.1 | 17.0 | 0 |
| `corrections` | 40 | 5 | 32.6 | 23.2 | 0 |
| `corrections` | 40 | 2 | 33.1 | 23.2 | 1.9%, where the limit is 0.1% |

So fewer readings win about a second, and lose clear claims. In any one reading, a claim with two true answers looks like one whose story is being corrected.
Among 100, 85% of the slowest 2% waited for targeted claims, most of which were appealed twice and never read again. The readings stay.

## New liars

The stealthy have seven more [tactics](../docs/BENCHMARKS.md), for the attacks that the reviews found. Each ran once as `stealth` among 40, on seed 8201, and none has run at 400.
No clear claim ended undetermined, and no limit was missed. Only `drag` had any answer wrong, 0.04%. The report does not grade beginnings; `TestEachLiarDoesWhatItSays` checks that none is moved.

| tactic | the attacks of | p99, s | seats |
|---|---|---|---|
| `redate` | H6, H8, H10, H36 and H38 | 28.7 | 10.7 |
| `cling` | H3 | 24.8 | 9.0 |
| `trickle` | H32 | 29.9 | 18.5 |
| `blur` | H2 | 27.1 | 12.9 |
| `plant` | H34 and H35 | 34.2 | 17.3 |
| `decoy` | H39 | 28.1 | 15.9 |
| `drag` | H37 | 29.1 | 17.8 |

`pull` and `ambush` already made the attacks of H15 and H4. In H40 liars only try their luck on each fresh draw, as a `sleeper` does, but fresh draws take a change of validators, which the simulator cannot make.
H35 and H40 need draws that come a few times in a billion, and H39 an award made for it, so only the tests of `internal/certificate` show those succeed on the old rules. An asker who shops for a draw is staged only in `internal/hall`.

## The kernel

All six [explorations](kernel.md#exploring-it) were run after the last change to the count, and passed. That of two thresholds took 16 minutes on four cores, and over 7 GB. It ran before the latest changes to parking, settling and an appeal's links.

| what may happen | states | transitions |
|---|---|---|
| every step of an appeal a side | 386,583 | 8,311,146 |
| two appeals a side, with "nothing reported" | 275,910 | 3,240,678 |
| reading again, and parking | 116,517 | 1,356,978 |
| two thresholds on one hearing | 1,474,298 | 31,103,050 |
| two questions on one docket | 196,552 | 3,915,991 |
| two questions in order of submission | 193,141 | 3,871,842 |

The fuzzer found nothing in four minutes on four workers, which was 6,723 whole runs. Of the first 74 planted faults, four failed no test at first. Three needed a sharper case, and one named the wrong test.
Those four are now caught. Some of the faults lie where the kernel's own tests do not reach, and each names the test that catches it.
