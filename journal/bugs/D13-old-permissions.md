# D13: permissions were checked on old state

**Found by** an independent review of the API and the SDKs, and by an independent check of the promises from outside.

Also found as X7.

**How it showed.** In independent reviews, a node that was a little behind gave a revoked token claims and terms from after its revocation, and let it set a webhook.
A stranger's stream went on after its contract had been made private.

**Cause.** A key was checked once, before the node caught up. Who may see a contract was remembered for as long as a request lasted.

**Fix.** Permission is checked after what is served has been read. A key is checked again as each piece of any reply is written, in `visit.Write`, so no route can forget it.
What is remembered of a contract holds for one height only. The same mistake was made just after a restart, when the archive is ahead of the hall:
a result or an event is now withheld until the hall has reached its block.

**Tests.** `TestANodeThatIsBehindHeedsARevocation`, `TestMakingAContractPrivateEndsAStrangersStream`, `TestARevokedKeyCannotReadTermsThatWereMadeLater` and `TestARevokedKeyReadsNothingNewWhileANodeReplays`.
The stage of `TestAnExportIsCountedAgainWhateverWasSealed` sealed at a height that the hall had not reached. It now uses the hall's, and asserts the same.

**Cost.** One more look at the hall for each reply. A node that replays its log serves its newest results only once it has come to them.

**Left.** A node that is cut off still serves ended questions, so it cannot also know of a revocation. It serves that key nothing that was written later.
