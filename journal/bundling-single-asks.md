# The SDKs bundle single asks

## The problem

A [bundle](bundles.md) lets up to 500 asks share one signature, but only a program that calls `AskAll` gets one. An insurer's service more likely asks one claim at a time, from many threads.

## Options

| when to bundle | why, or why not |
|---|---|
| every ask waits a moment for others | A lone ask would wait for nothing |
| asks wait while an earlier one is under way | A receipt takes a second, so they would wait that long |
| only those that are queued at the same instant | It adds no wait, but gathers almost nothing at a steady rate |
| **an ask that comes within 10 ms of the last waits up to 10 ms** | Chosen |

**A bundle is only a first try.** Any ask that gets no receipt from it is then sent alone. So a refusal still comes with its proof, and an overload still says 429, where a batch would wait or need a third of the nodes.
An ask with a statement is never bundled, since it needs many witnesses.

## What it gains

The Go SDK sent 600 asks at random times, in virtual time. The bytes are those of each bundle or lone ask in a batch of its own.

| asks a second, from one client | signatures for an ask | its bytes of log | mean added wait |
|---|---|---|---|
| 25 | 0.97 | 131 → 128 | 1.7 ms |
| 250 | 0.35 | 132 → 73 | 5.8 ms |
| 2,500 | 0.04 | 132 → 46 | 5.3 ms |

**The lab's runs gain nothing.** Among 400, each of a hundred machines sends 25 asks a second. Its clients also choose each ask's node and observe every exchange, and such a client never bundles.
What helps them is [cheaper signatures](signatures-in-lanes.md) and [shorter requests](batches-in-bits.md).
