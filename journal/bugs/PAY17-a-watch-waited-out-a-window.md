# PAY17: a watch never claimed a main shock while the foreshock's claim was in its window

**Found by** a tester of payments. The main shock came after the cover, and left the feed before the window closed. The watch paid 1,000 of 50,000.

**Cause.** A watch went only by what was final. So it also waited out a claim that had found too little, one that was overturned, and each claim behind a finding.

**Fix.** The books keep each accepted award on a watched policy until its question ends, and the watch goes on from those. A party's answer lends its beginning, but spares no claim.

**Test.** `TestAWatchClaimsAMainShockWhileItsForeshockIsInItsWindow`, `TestAWatchClaimsAgainWhileAClaimThatFellShortIsInItsWindow` and `TestAWatchClaimsAgainOnceItsClaimIsOverturned`, in `internal/hall`.

**Cost.** One more row for each such award while it is in its window, and an idle claim if the first is overturned.
