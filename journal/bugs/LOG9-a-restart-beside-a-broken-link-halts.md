# LOG9: a plain restart halted a log that was running around a broken link

A tester of the log found it, with one of four down and one link broken.

**Cause.** Votes are passed on by peers, and the answers to a roll call were not.

**Fix.** After 2 s, a node asks after the absent by way of those present (`order/hearsay.go`). The answer is signed over the caller's key, run and nonce.

**Test.** `TestARestartBesideABrokenLinkHaltsNothing`.

**Cost, and what was tried.** A node that has rebooted, or was off for over a minute, still needs direct links for its stricter roll call or its briefing. That is still open, and the bug's script now shows it.
