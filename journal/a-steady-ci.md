# A steady CI

**Decision.** Tests that wait run in virtual time, on a network in memory. Tests on real processes get cores of their own. A commit's tree decides its seeds.

## The problem

CI refused four of six submissions, mostly for reasons that were not in the change. CI2, CI3 and CI5 were tests that ran out of time on a busy machine.
One test compared today's spending with a reply that had been saved on another day. Fifty tests drew a new seed in each run, so a second run of the same commit could differ from the first.
A census of the 2,466 Go tests, made from their source and so approximate, showed what their verdicts depended on.

| depends on | tests | mostly in |
|---|---|---|
| real processes | 122 | `node`, `e2e` |
| the real clock, in one process | 371 | `order`, `judge/runner` |
| sockets, with the product's timeouts | 301 | `api` |
| measured processor time or memory | 25 | `web`, `hall` |

## The options

| option | outcome |
|---|---|
| Longer deadlines, or retries | Refused. They hide the faults that the tests are for. |
| More turns, so that fewer tests run at once | It was what we had. Each new turn cost minutes, and CI had reached about 20. |
| Virtual time, with a global hook for sockets | The first trial. It passed 220 of the log's 230 tests, in 130 s against 601 s, summed. But every package that dials had to know the hook. |
| **Virtual time, with the network passed in** | Chosen. The product gains two fields, `order.Config.Sockets` and `webhook.Config.Dial`. |
| Virtual time for `node` too | At most 13 of 35 passed in the trial. Stopping a node inside a test is also weaker than `kill -9`. |

`virtual.Net(t)` gives a test in virtual time its own network, and gives any other test the machine's loopback. So one fixture serves both kinds.
A converted test's body did not change: it moved to a function of its own, which `virtual.Test` calls. Two fixtures gained a pause of one or two milliseconds, because signatures and plans are dated in milliseconds, and virtual time stands still while a test works.

| package | tests converted | of |
|---|---|---|
| `order` | 190 | 238 |
| `api` | 181 | 218 |
| `api/webhook` | 30 | 37 |

Some of the others wait for nothing, or used `synctest` already. The rest stay on the real clock, for these reasons.

- **They strike at a random instant.** A sleep in virtual time ends only when every node is idle, so a power cut would never fall in the middle of a write. These tests passed in the trial, and were weaker for it.
- **They hold a mutex for long.** A goroutine that waits for a mutex stops the virtual clock. After a failed write, the log's fuse leaves Pebble's mutex locked for good, so two tests of a full disk hung. We left every test of a failing disk on the real clock, even those that passed.
- **They run a command,** which handles signals and dials for itself, or they look up a name, or they measure real sockets.
- **They need work to take time.** One signs the same vote twice, and expects two dates.

`judge/runner` was not converted. It would need a dialer passed through both `model` and `web`.

## Do the converted tests still catch faults?

We ran the same tests with both clocks, once each, and compared the blocks of code that they reached.

| package | blocks | reached only on the real clock | only in virtual time |
|---|---|---|---|
| `order` | 2,751 | 2 | 3 |
| `api` | 2,037 | 2 | 0 |
| `api/webhook` | 364 | 0 | 0 |

We also planted seven faults, and ran only the converted tests. They caught six: no sync of the disk, signing without permission, votes never flooded, a read without a sync, a cut-off node that serves private data, and a `Retry-After` that is ignored.
The seventh was a displaced node that goes on. The same tests miss it on the real clock too, and it belongs to a test that stayed there.

## Do they still depend on speed?

- In the trial, CI3's test was paused for 99% of each quarter second. It failed 8 runs of 8 on the real clock, and none of 8 in virtual time.
- We could not repeat that failure later, on a machine with more cores. With 1% and then 0.4% of the time, all 16 runs passed on each clock. They took 62 to 157 s on the real clock, and 35 to 72 s in virtual time.
- At a load of about 150 on 32 cores, `TestANodeCarriesNoMoreRepeatsThanTheHallWillHear` failed on the real clock, and passed in virtual time beside it.

Virtual time does not fix the order in which goroutines run, so a test can still differ between runs.

## The race detector crashed

The first run of the API's tests under the race detector died in the detector itself. Go 1.26 gives all the timers of one `synctest` bubble a single context of the detector. A timer that is due at once runs on its caller's thread, so two threads can use that context together ([Go's issue 78156](https://go.dev/issue/78156)).
A test in which 16 goroutines fire timers crashed 5 runs of 5.

| option | outcome |
|---|---|
| No race detector for these tests | It would lose what the detector finds. |
| The real clock under the detector | CI would depend on speed again. |
| **One thread, while a test is in virtual time** | Chosen. That test passed 5 runs of 5, and a planted race was still found. |

So under the detector these tests run one after another, and `scripts/check` shares the log's tests among five processes. One test of damage then slowed the later ones thirtyfold, since the stores that it leaves open keep retrying on that thread. It now runs after them.
We guessed that older tests, which called `synctest.Test` themselves, would not meet that crash. One run of CI then failed so in `web`, so they now call `virtual.Bubble`. A few in `api`, `order` and `judge/runner` still do not.

## The cores

`scripts/check` had four turns, each on the whole machine. It now has three lanes, which run at once.

| lane | cores, of 32 | runs |
|---|---|---|
| real processes | 20 | the scenarios, then `e2e`, then `node` |
| one process, partly on the real clock | the other 12 | the log, the API, the desk, small packages, and each measured test in its own process |
| no deadline | the same 12, at low priority | pure packages, simulations, lint and the budgets |

The end-to-end tests need 16 cores to run side by side, so a machine with under 26 is not divided. Nor is one without `taskset`.
`scripts/check-long` still follows on the whole machine, with its computing at low priority. We had no times for its steps, and a wrong division would refuse good commits.

The aim was 15 minutes, and we missed it. One run on 32 cores took 24 minutes, with a little other work beside it: about 15 for `scripts/check`, and 9 for `scripts/check-long`. We had expected 17.
The swarm's tests under the race detector end last in the first part, while many cores are idle. Starting the long simulations on those cores is the next thing to try.

We first left the fuzzer of the API whole, guessing that it was short, and it took 1,323 s on a very busy machine. Its two long phases now have a cluster each, and it took 690 s.

Tests on real processes still need their cores. `TestSmoke` failed 2 runs of 6 when it was given a small share of a full machine, with most of its questions unfinished.

**A wrong guess** was that `nice` protects CI from other work on the machine. With Linux's autogroups, it ranks processes only within one session, and each session gets an equal share of a core. It still orders CI's own lanes.

## The rest

- **Seeds.** `.ci/run` sets `TALLYHALL_SEED` to the tree's hash. Every test that draws from a new seed goes through `known.Random`. Only benchmarks use the global source. Keys and the order of maps still vary.
- **Budgets.** Three tests of allocations became benchmarks with the same limits, which run without the race detector. On one commit the old test measured 113.8 and 61.4 allocations for a question, and the benchmark 114.0 and 61.4.
- **Lint.** mypy had skipped the body of every function without annotations, which was about 210 of the outside checker's 290, and all of `promises/bugs`. Checking them gave 84 errors. Nearly all were missing annotations, and two checks would have crashed where they should have reported a broken promise. ShellCheck now reads every shell script.
- **Dates.** `scripts/shift-clock` moves the date of every Go program that a command builds. The trial passed 192 tests of the API in 2036, and ten end-to-end tests on later dates. The whole suite has not yet been run a year ahead.
