# TOOL7: nodes that needed a snapshot let appeal windows run

**Found by** a tester of backups.

**Cause.** Such a node voted at once, since there may be no snapshot until the log moves. So the log ran even if no node had the state.

**Fix.** A donor says whether it could take requests. A node that starts without the state votes only after one has said so.

**Test.** `TestALogThatNobodyCanReadIsNeitherRunNorRecovered`.

**Cost.** That is one peer's word, since only one may have a store left.
