# H57: at 400 validators, five more scenarios miss limits on seats, pages or the wait

**Found by** simulations of the shared scenarios among 400.

**How it shows.**

| scenario | seed | figure | limit | among 40 |
|---|---|---|---|---|
| `peak` | 5531 | waits of 16.0 s (p50), 31.5 s (p99) and 41.5 s (the story's p99) | 15, 30 and 35 | |
| `peak` | 5531 | 21.1 seats a question | 20 | |
| `thrifty` | 5531 | 40.2 pages a question | 30 | 24.2 |
| `thrifty` | 5531 | a p99 wait of 37.7 s | 35 | 32.6 |
| `book` | 5531 | 8.9 pages a question | 8 | |
| `targeted` | 7243 | a p99 wait of 42.7 s | 40 | 34.6 |
| `overload` | 7243 | a p99 wait of 64.0 s, among those acknowledged | 60 | 49.3 |

None of those runs paid a cheater, or left a question unfinished. Before the fixes of this series, `thrifty` read 29 to 30 pages among 400, and 21.7 among 40.

**Cause.** More seats are called. In the first 20 s of `thrifty` a question takes 15.4 seats where it took 10.7, and a seat reads 2.3 pages as it did. We did not trace which fixes call them, or the other scenarios.
The likeliest are the sure counts, which have grown since they [share the risk](H11-risk-spent-again.md), and grow most where the network has room. They keep wrong payments out, and no other cure was tried.

**Tests.** The five whose names end in `Among400`, in `internal/lab/sim`, are expected to fail. They play only the start of each scenario, in which `targeted` missed its limit on one seed of five.
So a pass is no error. `TestScenariosThatAreTooSlowAmong400KeepTheirLimitsAmong40` holds all the limits of the five, at that size.

**Since then.** With [hints and fewer spare seats](../the-slowest-percent.md#the-shared-scenarios-among-400), whole runs of `peak`, `thrifty`, `book` and `targeted` kept these limits, on one new seed each.
`thrifty` had only 0.2 pages to spare. `overload` and the five tests have not been run again, so this stays open.
