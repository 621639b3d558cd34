# OLD22: one suspended application spoils every stop for an upgrade

**Found by** a tester of the known faults. An application that revoked a spare key every two seconds had each upgrade refused.

**Cause.** A suspension still takes revocations and appeals, and what was acknowledged after the checkpoint must not be lost.

**Fix.** No new program can make a released one refuse them, so the cure is a step: the operators close their APIs first, as for [UPG1](UPG1-open-apis-spoil-a-stop-of-rules-3.md).
A refusal now names the validators that carried requests.

**Test.** `scripts/upgrade/drill.py` has a suspended application go on revoking keys through the last stop.

**From rules 4 on,** `emergency close network` is an order on the log. Every replica then drops all requests and sealed reads, but for each validator's one vote to open it.
The network's clock stands, and checkpoints go by the date. Holding windows as a flood does was not enough, since they would have run out meanwhile.
The test is `TestAClosedNetworkTakesNothingAndUsesUpNoWindow`. There are no later rules yet, so no upgrade has been made from such a stop.

**A limit.** With the APIs of a released program open, as in the tester's script, the upgrade is still refused. That program has acknowledged what its checkpoint lacks.
