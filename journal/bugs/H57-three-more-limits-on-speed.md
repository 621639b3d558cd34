# H57: at 400 validators, `thrifty`, `targeted` and `overload` miss limits on pages or the wait

**Found by** simulations of the shared scenarios among 400.

**How it shows.**

| scenario | seed | figure | limit | among 40 |
|---|---|---|---|---|
| `thrifty` | 5531 | 40.2 pages a question | 30 | 24.2 |
| `thrifty` | 5531 | a p99 wait of 37.7 s | 35 | 32.6 |
| `targeted` | 7243 | a p99 wait of 42.7 s | 40 | 34.6 |
| `overload` | 7243 | a p99 wait of 64.0 s, among those acknowledged | 60 | 49.3 |

None of those runs paid a cheater, or left a question unfinished. Before the fixes of this series, `thrifty` read 29 to 30 pages among 400, and 21.7 among 40.

**Cause.** It was not traced. The likeliest is that sure counts take more seats since they [share the risk](H11-risk-spent-again.md), which costs most where the network has room for them to grow,
and that a seat [reads another site](E40-one-site-within-the-tolerance.md) where two differ at all. Both keep wrong payments out, so neither was given up for speed. No other cure was tried.

**Tests.** `TestThriftyClaimsKeepToTheirPagesAmong400`, `TestTargetedClaimsKeepToTheirWaitAmong400` and `TestWhatIsTakenInAnOverloadKeepsToItsWaitAmong400`, in `internal/lab/sim`, are expected to fail.
They play only the start of each scenario, in which `targeted` missed its limit on one seed of five. So a pass is no error.
