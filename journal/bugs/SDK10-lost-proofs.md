# SDK10: after a recovery, lost writes passed for made

**Found by** a tester of the SDKs.

**How it showed.** One node repeated its old replies, and the commands printed "created" and "paid".

**Cause.** A proof does not say which history it is of.

**Fix.** Every receipt now seals its signature's `until`. One for another signature takes over a third of the nodes, and so does a result beside a receipt.

**Still open.** A read takes a result from one node, until the client has met an excused fork ([LEAD13](LEAD13-an-old-seal-stops-a-client.md)). Witnesses for every read would end that, but then one node could no longer serve results through a halt. Naming the history in each seal was not tried. `TestAReadTakesNoLostResultFromOneNode` shows it.

**Test.** `TestOneNodesOldReceiptDoesNotPassForAWrite`, and its likes in Python and TypeScript.

**Cost.** Asking an ended question again takes a third of the nodes.
