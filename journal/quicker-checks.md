# Quicker checks

**Decision.** Run the checks side by side, but never the end-to-end clusters beside those of `internal/node` and `internal/order`.

## The problem

CI ran nine steps one after another, took 37 minutes, and timed none. These are the costliest packages, on a busy machine of 32 cores, with the race detector unless it says otherwise.

| package | seconds | CPU seconds |
|---|---|---|
| `api` | 299 | 240 |
| `judge/runner` | 249 | 230 |
| `node/replica` | 206 | 870 |
| `lab/bench` | 205 | 390 |
| `order` | 156 | 1,170 |
| `e2e` | 153 | 1,060 |
| `node` | 150 | 1,430 |
| `lab/swarm`, without it | 121 | 1,190 |

The first four run their tests in turn. The next three are short of cores.

## What was done

- Each of the first four is shared among five processes, by the last letter of a test's name. That changes no test, and leaves none out.
- The hall's and the accounts' tests parse a stored template once. They restore a twin at every block.
- Packages that start no goroutine run without the race detector.
- The swarm's first 12 trials are in `scripts/check`, and the other 268 in `scripts/check-long`. So is the simulator under the race detector, which had used 1,400 CPU seconds when we stopped it.
- CI also runs the test of power loss, ESLint, and Ruff and mypy on all the Python.

## What failed

- **One turn for everything.** At a load of 340, with other work on the machine too, two tests of `node` and five of `order` ran out of their time. The tests were left as they are, and `e2e` got a turn of its own.
- **Ten minutes for a known bug's test.** A simulation among 400, at low priority, took longer. That used to pass for the bug, and is now an error, so the limit is 30 minutes.

## What is left

The fuzzer of the API sends one request at a time, and each write waits for the log: its second phase alone took 516 s, on a twentieth of a core. The long end-to-end tests wait in turn for real patiences.
The sleeps in `order` and `node` need a transport in memory before they can use `synctest`.
