# OLD22: one suspended application spoils every stop for an upgrade

**Found by** a tester of the known faults. An application that revoked a spare key every two seconds had each upgrade refused.

**Cause.** A suspension still takes revocations and appeals, and what was acknowledged after the checkpoint must not be lost.

**Fix.** No new program can make a released one refuse them, so the cure is a step: the operators close their APIs first, as for [UPG1](UPG1-open-apis-spoil-a-stop-of-rules-3.md).
A refusal now names the validators that carried requests.

**Test.** `scripts/upgrade/drill.py` has a suspended application go on revoking keys through the last stop.

**What is left.** With the APIs open, as in the tester's script, the upgrade is still refused. A lying validator can carry requests until the others shut it out.
An order on the log to stop would end both for later releases, and was not built.
