# LIFE4: after an offer, a watch misses a later part that begins once the cover has ended

Found by the rule `watch` of `TestHindsightInCrowds`, on new lives.

**How it showed.** A policy was moved with `offer` just after a loss of 600, which its watch claimed. A later part of 2,000 began after the cover had ended. The watch claimed nothing, and claims by hand got 1,400.

**Cause.** A watch asks only the newest edition, as in MEM3, and a beginning that only an offered edition has given lends no terms. Nor does it move a charge off a spent limit.

**Fix.** It ceased to show once merged with the fix for MEM3. That was not traced.

**Test.** `TestAWatchIsPaidALaterPartAfterAnOffer` failed before, and passes.
