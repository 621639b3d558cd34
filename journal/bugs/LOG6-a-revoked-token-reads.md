# LOG6: a revoked key read ended questions at a node that was behind (also OLD21)

It was a known limit, and testers of the log and of old faults both showed it: 40 s after a revocation, a node that was cut off served the key.

**Cause.** A sealed result was served with no sign that the node had heard of every revocation.

**Fix.** Before a read with credentials, a node that has not synced for it calls `SyncLately`. It asks the others where they stand, and waits until it is level with so many that the rest could decide no block. That holds for 3 s, needs no agreed clock, and works through a halt. Otherwise it gives 503. The checker holds `A27.ended` to 3 s, and has no waiver.

**Test.** `TestANodeThatMayHaveMissedARevocationServesNothingPrivate` and `TestTheFrontierIsKnownThroughAHaltButNotAlone`.

**Cost, and what was tried.** A8 is narrower: a node that is cut off serves nothing to a key. A read waits for a round trip every second or so. For 3 s a revoked key may still read what it could before, as OLD21's paused node shows. To end that would take a round trip for every read. A lying validator can vouch for a node that is behind, but it could as well hand over the log.
