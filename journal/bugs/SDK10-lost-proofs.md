# SDK10: after a recovery, lost writes passed for made

**Found by** a tester of the SDKs.

**How it showed.** One node repeated its old replies, and the commands printed "created" and "paid".

**Cause.** A proof does not say which history it is of.

**Fix.** Every receipt now seals its signature's `until`. One for another signature takes over a third of the nodes, and so does a result beside a receipt.

A result in a read, a wait, a list or a stream now takes as many. A stream asks them for a page of the results after its cursor, which bears out up to a page at once.
It keeps each node's last page, so a liar who lists only one result cannot set the pace. If the pages end too soon, it reads the question.

**What cannot be mended.** Offline, a lost proof is the very bytes that it was before the recovery. So `verify FILE` and a webhook's verifier, which ask no node, still pass it.
Naming the history in each seal would not help a client that has not heard of the recovery.

**Tests.** `TestOneNodesOldReceiptDoesNotPassForAWrite`, `TestAReadTakesNoLostResultFromOneNode` and `TestAStreamTakesNoLostResultFromOneNode`, with their likes in Python and TypeScript. `TestAListTakesNoLostResultFromOneNode`.

**Cost.** A result takes 2 requests among 4 nodes, and 134 for a client that names all of 400. One node can no longer serve results alone through a halt, and a silent witness delays one by 3 s.
The lab's bench founds its own network and never recovers it. Its clients set `NeverRecovered`, so its load is as before, and its figures leave this cost out.
