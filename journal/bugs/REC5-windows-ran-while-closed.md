# REC5: windows ran on while the network was closed

**Found by** a tester of operators' tools. A window with 1.6 s left ran out in 223 s of closure, and a wrong payout became final.

**Cause.** Every block moved the network's clock by a millisecond at least, so that no two share a reading. Any reader could quicken the blocks.

**Fix.** That step is a nanosecond while the network is closed. So it is while seals are far behind, where the same mistake lay.

**Test.** `TestTheClockStandsStillWhileTheNetworkIsClosedOrMakesNoSeals`.
