# OLD23: a request that was refused for good was taken after an upgrade

**Found by** a tester of the known faults. A signed claim and a cancellation got 403 just after the last checkpoint, and 202 after the upgrade.

**Cause.** The checkpoint lacks the refusals that follow it.

**Fix.** The converted state refuses each signature that is on the log between the checkpoint and the last block. Logs end at different blocks, so the operators post their last blocks
in the folder, where each proves itself. A forged signature is passed over.

**What failed.** The first cure stopped at the last seal, and rules 2 seal no refusal. It also read an absent text as an empty one, so that a cancellation seemed malformed, and it answered 503.
Refusing every signature that is young enough would have shut out all clients for five more minutes.

**Tests.** `TestARequestAfterTheLastSealCounts`, `TestAnOldRequestWithNoTextIsWellFormed`, `TestAClosedLogIsHeldToAHistory`.

**Cost.** A signature that was only told "not now" must be made again too.
