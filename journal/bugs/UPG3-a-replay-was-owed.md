# UPG3: only operators heard that rules 2 might owe a policy more

**Found by** reading the upgrade's report.

**Cause.** A policy that awaited a replay was listed for the operators, and then went on from a state that might be wrong.

**Fix.** It needs a move, so both parties get a result that says why.

**Test.** `TestThePartiesAreToldOfAReplayThatRules2NeverMade`.
