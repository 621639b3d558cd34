# LIFE7: repeated claims on a chain of losses can add to what a watch was paid

**Found by** the rule `watch` of `TestHindsightInCrowds`, while mending [LIFE5](LIFE5-a-watch-after-a-chain-of-losses.md).

**How it showed.** The second of four losses was reported first, so [three were one event](CASH12-a-middle-loss-joins-two-incidents.md) across a renewal with a deductible. The watch claimed each, and got 230. Claims by hand then got 270 more.

**Cause.** A repeated claim paid nothing, but moved money between incidents, so that another repeated claim then paid. A watch foresaw neither step.

**What failed.** The watch asked again whenever a claim would take an event out of a renewal's state. But a claim on the third loss put the event back, so the two undid each other after every rest, for good.

**Fix.** A policy now has a ledger, which a repeated claim cannot change, and [a watch claims each loss that the ledger lacks](../watches-and-the-ledger.md).

**Test.** `TestAWatchIsPaidWhatRepeatedClaimsOnAChainWouldAdd`.
