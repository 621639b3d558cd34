# The final timings

Most earlier times came from a busy machine. These are from one otherwise idle machine of 32 cores, a fresh one for each comparison. Old and new ran by turns, old first, with no warm-up, and every run is shown.
The machine was virtual. "Stolen" is how long its cores waited for the host's, of about 5,200 core-seconds in a run.

## `peak` at 40 real validators

```sh
go build ./cmd/tallyhall-lab
./tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40 --seed 86411
```

A run has about 27,000 questions. Pages are for each question, cores for each validator, and memory is the largest validator's.

### Against the last release

| code | seed | p50, s | p99, s | the story's p99, s | pages | cores | memory, MB | wrong answers | stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| `10c770f6` | 86411 | 13.5 | 29.4 | 31.0 | 33.9 | 0.56 | 965 | 1 | 275 |
| `546a2875` | 86411 | 8.7 | 14.6 | 15.8 | 33.5 | 0.44 | 617 | 0 | 261 |
| `10c770f6` | 86412 | 10.7 | 20.6 | 21.4 | 35.5 | 0.54 | 891 | 0 | 174 |
| `546a2875` | 86412 | 8.7 | 14.7 | 16.7 | 34.2 | 0.42 | 616 | 0 | 1 |
| `10c770f6` | 86413 | 9.3 | 18.4 | 19.4 | 35.7 | 0.56 | 788 | 0 | 2 |
| `546a2875` | 86413 | 8.9 | 15.3 | 17.7 | 34.1 | 0.51 | 619 | 0 | 31 |

Every run kept every limit. None had a violation, refused a question or paid a cheater.

**The median p99 is 14.7 s against 20.6, but that overstates the gain.** The old code kept the machine 84 to 86% busy, so stolen time probably cost it more, and in its first run the lab warned that the machine and the load generator were limits.
The least disturbed pair is the third: 15.3 s against 18.4, or 0.83.

### Against the baseline

There the command is `tallyhall bench`, from `./cmd/tallyhall`.

| code | seed | p50, s | p99, s | the story's p99, s | pages | cores | memory, MB | wrong answers | stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| `d2a58dc` | 86421 | 11.2 | 25.9 | 28.3 | 21.1 | 0.49 | 278 | 2 | 5 |
| `546a2875` | 86421 | 8.7 | 14.7 | 17.2 | 34.4 | 0.42 | 608 | 0 | 1 |
| `d2a58dc` | 86422 | 11.1 | 30.6 | 27.3 | 21.0 | 0.47 | 291 | 3 | 2 |
| `546a2875` | 86422 | 8.7 | 15.0 | 17.3 | 33.5 | 0.43 | 617 | 0 | 112 |
| `d2a58dc` | 86423 | 11.2 | 26.6 | 29.0 | 21.1 | 0.48 | 274 | 2 | 4 |
| `546a2875` | 86423 | 8.7 | 14.5 | 17.9 | 33.7 | 0.42 | 615 | 0 | at most 8 |

**The median p99 is 14.7 s against 26.6, or 0.55,** for 1.6 times the pages and 2.2 times the memory. No run had a violation, refused a question or paid a cheater.
The new code kept every limit. The baseline missed `ambiguous_final_share` each time, and `wait_p99_s` once.

The first version with hearings, `1b6d2fa`, [also had 14.7 s](final-runs.md#against-the-first-design-and-the-baseline), on other seeds. So at this size we have only won back [what the fixes cost](cost-of-the-fixes.md).

## What a question costs a replica, among 400

```sh
go test -c -o sim.test ./internal/lab/sim
GOMAXPROCS=4 ./sim.test -test.run '^$' -test.bench '^BenchmarkQuestion$' -test.benchtime 1x -test.timeout 0 -log peak.log
```

The first run only records the log. For joiners, end with `-log join.log -joiners`. The new code is `70f14de2`, a little before the last work on speed.
`10c770f6` has no such benchmark, so it was given one in `internal/lab/sim`'s `cost_test.go` and `replay_test.go`, and nothing else was changed. The seeds are the benchmark's own, on which the code was tuned.

| | `10c770f6` | `70f14de2` | the worst pair | budget |
|---|---|---|---|---|
| a question at the peak: CPU, µs | 449, 451, 430 | 220, 223, 212 | 0.49 | 0.25, missed |
| its serial part, µs | 251, 251, 242 | 57, 59, 56 | 0.24 | 0.15, missed |
| counting ahead, which that leaves out, µs | 0 | 10 | | |
| its allocations | 517 | 97 | | 25, missed |
| its bytes of log | 2,392 | 1,039 | | 1,100, met |
| its bytes of disk | 2,116 | 1,470 | | 1,750, met |
| a joiner: CPU, µs | 309, 329, 311 | 125, 114, 115 | 0.41 | 0.18, missed |
| its serial part, µs | 116, 120, 119 | 32, 27, 29 | 0.28 | |
| its allocations | 321 | 42 | | |

Each run timed about 50,500 questions. None was refused, and every share of a seal matched the replica's own root.

## A million policies

Each load is one call of the SDK's `create` with a million `port_closure` policies on 20,000 places, into a new `tallyhall dev` with its seven validators. The target is 120 s.

| SDK | `70f14de2`, s | `546a2875`, s |
|---|---|---|
| Go | 63.0, 62.9 | 62.1 |
| TypeScript | 66.1, 67.8 | 67.0 |
| Python | 73.3, 75.3 | 72.5 |

Every call returned without an error. A validator took 69 to 85 s of CPU, and at most 2,170 MB.
After each load at `546a2875`, 20 policies read back right. The six earlier loads were not read back: we allowed 40 s for 200 reads in a row, and they take about 47.

We also loaded once with each at `557dddd5`, at a low priority on a machine that had other work. Go and TypeScript finished, in 79 and 103 s, and 200 policies of each read back right.
**Python's load had not returned when we stopped it at 200 s,** with its first policy made and its last not. We do not know whether it was slow or stuck.

## From a fresh clone

At `557dddd5`, with empty Go caches, the README's `go run ./cmd/tallyhall demo` told its story, and its `ask` ended as final. `scripts/check` was not part of this trial.

| | from a package | from a git URL, which was a local one |
|---|---|---|
| the program | `go install`, of the module's zip | `go install …/cmd/tallyhall@main` |
| Go | `go get`, of the same | `go get …/client@main` |
| TypeScript | `npm pack`, and `npm install` of that file | `npm install git+URL` |
| Python | `pip wheel`, and `pip install` of that file | `pip install 'git+URL#subdirectory=sdk/python'` |

All eight settled a claim on one `tallyhall dev --validators 4`. They claimed for one closure on one policy, so each was awarded 250,000, and just one was paid.

## Not measured

`consortium` was not run again. [storm](storm.md) has its runs.
