# Going on after a divergence

## The problem

Three bugs made a restarted node compute another state: [JURY5](bugs/JURY5-an-appeal-during-a-review.md), [JURY6](bugs/JURY6-a-restart-forgets-a-subjects-pages.md) and [CLUE1](bugs/CLUE1-a-refused-vote-stays-in-a-cache.md). Each is mended, but the next such bug would have done the same harm. When all 16 nodes of a test network restarted, all 16 set their sound stores aside, and no result could be read. `recover` refused, and so would `upgrade`, which needs a quiet stop just after a checkpoint.

The state at the last seal exists nowhere. The store has a checkpoint from up to a minute before, and a replay from there does not reach it.

## Options

| option | why not |
|---|---|
| Go back to the checkpoint. | It gives up a minute of final results and acknowledged claims. |
| Replay with the stored seals as seeds, and ignore the roots. | It works only while the bug changes nothing that matters, and nobody can know that. It also cannot rescue rules 5, since an upgrade carries no hearing under way, so the votes on the log would have nothing to count in. |
| Ship a mended program of rules 5. | Two releases to keep, and no help for the next bug. For CLUE13 no mended program reproduces what was sealed. |
| Call `Hall.Apply` with the votes left out. | Hearings would wait for seals of heights that have none, and ending a question by decree would mean cutting it out of hearings, parked lines and timers. |
| **Retrace: take the requests that have receipts, and the results, and count no vote.** | Chosen. It does not depend on the cause, and one path serves both formats. |

A retracing takes every open question out of the kernel, into a plain map. It then gives those that are left to a new kernel by the upgrade's own loader. So it needed no new way to remove a question. The operators seal the outcome with the upgrade's agreement, unchanged.

The store has only the digests of receipts. So each request is considered again, its receipt is worked out in each form that the votes could have given it, and it is taken only if a sealed leaf matches. A leaf that nothing matches stops the recovery. Taking every request that passes would have been simpler, but would have taken some whose senders had been refused.

## What we had not foreseen

- **A replay overwrote sealed blocks.** Only blocks that were read well behind the log's head, and had no false signature, were compared with the store. The last two were simply written again. Now no stored level is replaced by another.
- **Clients hold seals that no store has,** since a seal is served before the log brings it. The operators make those seals again from their shares.
- **The new state needs a height of its own.** If the log ends with a sealed block, there is none. So a halted node still votes on the log, which adds empty blocks.
- **Rations refused the next claims for seconds,** in the first test on real processes. The books had been charged by the time that had really passed, while the hall's clock had stood still. Debts for work are now forgiven.
- **Exports no longer verified,** in that same test. A result is sealed with the models that validators had declared, and a declaration has no receipt. Those are now taken again too.
- **The first planted fault did not show.** It changed only vote records, and a replay takes the leaves of results from the store. All nodes then agree on the replayed state, and nothing halts.

## What it costs, and what it cannot do

- A node that replays reads one more level for each block that is not known to be spotless. A node that keeps up does nothing more.
- A recovery holds all open questions in memory, as does a halted node.
- An answer that was accepted after the checkpoint is heard afresh, and its appeals must be filed again.
- The store is not synced as it is written. If every node is killed at once and the replay then diverges, the newest results exist only at their clients. The recovery sees that from the shares on the log, and asks for `--accept-loss`.

## Tests

`TestNodesAgreeHoweverTheyRestart` recovers copies of its random networks, runs them on, and verifies every record. `-restarts.retrace` says how often. `TestANetworkThatDivergesKeepsItsResultsAndGoesOn` plants a fault in real processes, twice.
`TestANetworkOfRules5ThatHasDivergedIsRecovered` has the network that CLUE13 stopped. The networks that JURY5, JURY6 and CLUE2 stopped were each recovered once, outside the tests, and none needed `--accept-loss`.
