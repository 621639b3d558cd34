# LOG6: a revoked key read ended questions at a node that was behind (also OLD21)

It was a known limit, and testers of the log and of old faults both showed it: 40 s after a revocation, a node that was cut off served the key.

**Cause.** A sealed result was served with no sign that the node had heard of every revocation.

**Fix.** Before its reply to a read with credentials, a node that has not synced for it calls `SyncAsOf`. It asks the others where they stand, and waits until it is level with so many that the rest could decide no block. Only answers to questions that left after the read came count. That needs no agreed clock, and works through a halt. Otherwise it gives 503. The checker's `A27.ended` has no waiver and no delay.

**Tests.** `TestANodeThatMayHaveMissedARevocationServesNothingPrivate`, `TestARevokedKeyReadsNothingAtANodeThatWasLevelAMomentBefore`, `TestReadersShareOneQuestionAndTakeNoAnswerToAnEarlierOne` and `TestTheFrontierIsKnownThroughAHaltButNotAlone`.

**What failed.** The first fix let one answer serve for 3 s, to spare most reads the round trip. OLD21's paused node still served the key.

**Cost.** A8 is narrower: a node that is cut off serves nothing to a key. Each such read waits for a round trip. Readers share the questions, of which a node sends at most 2,000 a second, so among 400 validators a read may wait 0.2 s more. That proved too dear, and a network of over 32 now [uses nonces](../fixed-cost.md) while its log moves. A lying validator can vouch for a node that is behind, but it could as well hand over the log.
