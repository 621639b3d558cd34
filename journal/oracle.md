# Holding a new hall to the old one

**The problem.** The hall was to be rewritten in four places at once, with no change to what it decides. The rules' fingerprint could not show that:
it takes in the checkpoint's bytes, leaves out duties, has one small log, and does not say where two halls part.

| way to compare | |
|---|---|
| one seed's `record_digest` | It runs the judges too, which take most of the time. One differing duty changes all that follows, so it does not say where. |
| both halls in one program | It keeps a second copy of five packages alive. |
| **a recorded log, with digests for each block** | The old hall runs once. Eleven logs are checked in 17 s on six cores. |

`TestTheHallDoesAsItsOracle` keeps entries as they are on the wire, and for each block the digests of nine texts: replies, duties, their order, notices, results, vote records,
watches' checks, the clock and census, and standings. The hall under test is restored from its own snapshot eight times a log, and the oracle never is.

```sh
go test ./internal/lab/sim -run ItsOracle -timeout 0 -oracle DIR -record-oracle   # with the old hall
go test ./internal/lab/sim -run ItsOracle -timeout 0 -oracle DIR                  # with the new; -show-block N prints the texts
```

The logs were recorded with the hall of `0f2a412b`, which differs from [`4ea20799`](rules-3-measured.md) only in a test. They are of `peak` among 400, `third`, `appeals`, `outage`, `faults`, `overload`,
`book`, `wronged`, `thrifty`, watches and changes of epoch: 4,523 blocks, 1.2 million duties and 36,000 results. A twelfth has 45 s of `peak` at its full rate.
When we kept the watches' checks from the books on purpose, the test named block 50 of 268.

**What it does not show.** No log amends, moves or renews a policy, or has links or a shelf on disk. The stories and the fuzzers hold those.
The logs are of no use once a format or a rule changes, so they are not kept. Without `-oracle`, the test holds a restored hall to one that never stopped.
