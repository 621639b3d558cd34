# LEAD4: once an aftershock was paid, a watch stopped looking behind the main shock

**Found by** a tester who followed others' leads. A new event, eleven days after a paid aftershock, was never claimed while the main shock stayed in the feed.

**Cause.** One event's award was held against the whole period. The finding's own period was never searched at all, so a covered main shock hid later events too.

**Fix.** Cover is cut into stretches at the hours of each awarded incident, and each is held against its own award. What came before the finding is searched only where the policy was not yet there to see it.

**Test.** `TestAWatchLooksBehindAShockForALaterEvent` and `TestAWatchLooksBehindAShockForAnEventFromBeforeItsPolicyWasMade`, in `internal/hall`.

**Cost.** A paid incident on such a feed is followed by about a dozen idle claims, at ever longer rests.
