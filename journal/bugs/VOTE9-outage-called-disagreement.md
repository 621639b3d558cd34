# VOTE9: a site that is down for half of the validators is reported as a disagreement

Found by a tester of votes and appeals. A site was down for two validators of four, and the cause was `disagreement`.

**Cause.** Waiting votes were heeded only in a first reading.

**Fix.** They are in any, if they are more than could be lying.

**Test.** `TestAFaultCostsTimeAndItsReasonIsTrue`.
