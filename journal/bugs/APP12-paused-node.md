# APP12: one paused node throttled a stream

**Found by** a tester of the clients.

**How it showed.** 8,000 results took 45 to 80 s, in place of 5 to 8.

**Cause.** Half of the calls for witnesses' pages met the paused node, and waited 3 s.

**Fix.** Those calls ask another node after a tenth of the patience, in all three SDKs. To remember silent nodes would not stop a liar that answers just in time.

**Tests.** `TestASilentNodeCostsEachPageOfAStreamLittle`. Python and TypeScript were not timed.

**Cost.** Where pages take over 0.3 s, a stream asks a few more nodes for each. A paused node still takes its turn of 9 s.
