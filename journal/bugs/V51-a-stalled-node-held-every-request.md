# V51: a stalled node held every request that it was sent

**Found by** the same run as [V50](V50-clients-used-up-a-nodes-files.md).

**How it showed.** A lagging validator grew to 6.6 GB. In the five seconds when it did, the largest figures among the nodes were 34 s to apply a block, 50,700 goroutines, 1.36 GB of stacks, and only 2,900 open files.
Blocks were not the cause: only a few are decoded ahead, and the outbox has its limits.

**Cause.** A request proves who sent it by reading the hall, which is locked while a block is applied. So on a stalled node all are strangers, and each newcomer evicts one.
That closed its connection and freed its seat, but a wait for the lock cannot be interrupted. The request stayed in memory, and no limit counted it.

**Fix.** Evicted requests are counted until they end. While there are 2,048, no more are evicted, and a newcomer to a full node gets 503.

**Test.** `TestAStalledNodeHoldsABoundedNumberOfRequests` sends 30,000 from 300 addresses. The node held 18,905, against a stated limit of 8,192. It now holds at most 10,240.

**What remains.** No profile of the grown node was taken, so this cause is inferred from its metrics. At that run's cost for each, 10,240 requests take about 0.6 GB,
and the heap's goal grows with what is live. A node that stalls at its peak can therefore still pass 2.5 GB.
