# LOG9: a plain restart halted a log that was running around a broken link

A tester of the log found it, with one of four down and one link broken.

**Cause.** Votes are passed on by peers, and the answers to a roll call were not.

**Fix.** After 2 s, a node asks after the absent by way of those present (`order/restart_ping.go`). The answer is signed over the caller's key, run and nonce.

A node that was off for over a minute must first hear whether there has been a recovery. It asks that in the same way, and a member signs only if it knows of just the recoveries that the caller does.

**Tests.** `TestARestartBesideABrokenLinkHaltsNothing` and `TestNoRelayedPingSyncsANodeThatHasMissedARecovery`.

**Cost, and what was tried.** The first fix left out the briefing. A node that has rebooted must hear every member at that member's own address, or have its operator's word. With one member down it needs that word anyway.
