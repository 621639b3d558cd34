# D24: a keeper destroyed a statement that had been sent again

**Found by** an independent review of the API and the SDKs.

**How it showed.** In an independent review's test, a first attempt left its text with a keeper and never reached the log. A quarter of an hour later the keeper said "I have it" to the second,
and its review then destroyed that copy as an orphan, just before the request landed.

**Cause.** An old copy counted for a new attempt, and kept its age.

**Fix.** A copy has the expiry of its request's signature. It is an orphan only once the log's time has passed that. Until the request is on the log, a newer signature gets a copy of its own, on the disk, so a restart changes nothing.

**Test.** `TestAStatementThatIsSentAgainIsNoOrphan`.

**Cost.** A request that was signed twice before it landed leaves two copies. An erasure destroys both. The keeper's entries have two new fields.
