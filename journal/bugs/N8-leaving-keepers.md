# N8: a change of keepers and one lost disk lost acknowledged statements

**Found by** an independent review of keys and seals.

**How it showed.** A change removed two of a statement's three keepers while the third had lost its disk. The two stopped at the boundary, and their operators destroyed their directories, as the guide said.

**Cause.** A leaver stopped at once, and its peers dropped its key. Only keepers that stayed filled the new ones.

**Fix.** A leaver hands on every text before it exits with code 6 (`statements/bequeath.go`). It works out the new keepers by the rule that the accounts use, and goes on until as many validators have each text as its owner names,
with stand-ins as for a new statement. Members take such copies, and nothing else, from any key of a past epoch, and check each against the log. A leaver that was off does the same at its next start.
A text whose request reaches the log only after a boundary is given to its keepers again before the 202.

**Tests.** `TestAStatementOutlastsAChangeAndOneLostDisk`, `TestAStatementThatCrossesABoundaryIsKeptByTheNewKeepers` and `TestAKeeperThatLeftWhileItWasOffHandsItsTextsOn`. `TestStatementsOutlastTheirKeepersLeaving` now stops its leaver before the change, so that it still tests the hand-over by hand.

**Cost.** A leaver runs for longer, and does not exit while too few members answer. Peers have one more service.
