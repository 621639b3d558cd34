# HELM6: the log stays halted after `vouch`, with three of four validators running

**Open. Found by** a tester of the operator's tools.

**It takes** ordinary faults: a loss of power, and one machine that dies again in the first seconds

**Steps.** kill all four, and let two count as rebooted. Start all. When one rebooted node signs a proposal, kill the other. Vouch.

**Expected.** blocks.

**Got.** `vouch` succeeds, and no block comes. The status falsely says "it is cut off, or a third of the validators are down". Restarting all three and vouching again does not help. The dead validator's return does. If that is gone for good, only a recovery is left.

**Cause.** `voteInStep` in `internal/order/restart_revival.go` leaves rounds without voting, and `signer.allows` then signs a proposal in the later round. That bars the skipped votes for good. The others need those votes to leave their round. `followRollCalls` moves them only when over a third have left, and a vouched node's roll call names no round. So the nodes wait in different rounds.

**A cure that has not been tried.** sign no proposal until every member stands in its round. A halted node should also follow any member's signed vote or proposal one round on, at a limited pace.

**Runs.** 3 of 3. The control passed in 11 tries. It was first met by random kills, once in 18 (`kit/outages.py`).

**Test.** `scripts/check-bugs HELM6` is expected to show it.
