# LEAD13: after a recovery, one old seal stopped every client

**Found by** a tester who followed earlier leads.

**How it showed.** Each call raised `ForkError`, though no node had halted.

**Cause.** Nodes could excuse a fork, and clients could not.

**Fix.** A client already shows a fork to every node. If over a third answer that it has been dealt with, the client forgets it. A result always takes as many witnesses ([SDK10](SDK10-lost-proofs.md)).

**Test.** `TestAForkThatTheNodesExcuseStopsNoClient`, and its likes in Python and TypeScript.

**Cost.** Each such lie makes the client call every node. If too few answer within 3 s, it still stops.
