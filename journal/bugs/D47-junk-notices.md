# D47: junk notices could starve `Events`

**Found by** someone whom the record does not name.

**How it showed.** Among 100 nodes, 33 liars each sent 10,000 false notices in their turns. All 67 honest nodes sent the same true one, and the cursor never moved past it. With more notices than fit in a turn, the results behind them were never reached.

**Cause.** The client forgot all witnesses once it held 100,000 notices, which ten liars could bring about before a third of the nodes had been heard.

**Fix.** In all three SDKs it then keeps each node's first few notices, up to an equal share.

**Tests.** `TestJunkNoticesCannotStarveEvents`, and its twins in TypeScript and Python.

**Cost.** Up to 50,000 more names in memory.

**Left.** Under such junk, a notice beyond a node's share may be yielded twice.
