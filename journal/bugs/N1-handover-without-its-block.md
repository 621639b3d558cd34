# N1: a change halted the log with no liar, and a recovery then left no node able to start

**Found by** an independent review of keys and seals.

**How it showed.** Nodes had the handover of a change that was decided at height H, but not block H, after all were killed at that instant or a liar showed it. No block ever came. `recover` then succeeded, and every node that took part refused to start.

**Cause.** A node never helps to restart a height that it knows to be decided, and nothing gave consensus the commit that the handover holds. A recovery kept the handovers above its block, and the next start refused them as given up.

**Fix.** While the open height is that of a known handover, consensus is given its commit. Those who precommitted hold the block, so nobody signs anything new. A recovery drops the handovers above its block.

**Tests.** `TestAHandoverWithoutItsBlockDoesNotHaltTheLog` and `TestARecoveryThatGivesUpAChangeLetsNodesStart`, in `internal/order`.
The first no longer watches the liar's own key for double votes: the liar signs two by design, and its node now hears of the second. The honest keys are watched as before.

**Cost.** None.
