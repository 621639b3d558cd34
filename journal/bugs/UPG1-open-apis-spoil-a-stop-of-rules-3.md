# UPG1: no stop of rules 3 was quiet while clients kept asking

**Found by** `scripts/upgrade/drill.py`, from 249af7a7. Every stop was refused: "block N called for a seal, which this node has not stored".

**Cause.** Rules 3 seal each refusal, so a suspended application's claims call for a seal in nearly every block. The guide only had applications suspended, which was enough under rules 2.

**A wrong guess** was that the check was too strict, and should pass over seals that cover only refusals. It is right, for two reasons.
A killed node has lost those levels, and the log cannot tell a refusal's seal from a result's without the old rules. And shares for the last blocks have left their validators
without reaching the log. Whoever combined them could set that seal against the upgrade's, which is a proof of a fork, and halts every node.

**Fix.** The operators close their APIs before the last checkpoint, and `dev --upgrade-from` does so by itself. A refusal says that, and names the validators that carried requests.
The check became stricter: under rules 3, any request or sealed read after the last stored seal spoils the stop, though no share of it is on the log.

**Tests.** `TestARequestAfterTheLastSealCounts`. The drill keeps its load and its faults, and takes the guide's new step. From rules 2 it still stops with the APIs open.

**Cost.** Applications cannot read either, for up to a minute before the stop.
