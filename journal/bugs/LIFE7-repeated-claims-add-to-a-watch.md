# LIFE7: repeated claims on a chain of losses can add to what a watch was paid

Open. Found by the rule `watch` of `TestHindsightInCrowds`, while mending [LIFE5](LIFE5-a-watch-after-a-chain-of-losses.md).

**How it showed.** The second of four losses was reported first, so [three were one event](CASH12-a-middle-loss-joins-two-incidents.md) across a renewal with a deductible. The watch claimed each, and got 230. Claims by hand then got 270 more. In order, the four get 300.

**Cause.** A repeated claim on the second loss pays nothing, but takes the event out of the renewal's state. A repeated claim on the third then adds less to the fourth's event, joins that, and lends it better terms. A watch foresees neither step.

**What was tried.** The watch asked again whenever a claim would take an event out of a renewal's state. That left no miss in 4,000 such lives. But a claim on the third loss puts the event back, so the two undo each other after every rest, for good.
It also had the watch collect 500 here, which is more than is owed in order. It was undone. The cure is that of CASH12.

**Test.** `TestAWatchIsPaidWhatRepeatedClaimsOnAChainWouldAdd` is expected to fail.
