# VOTE20: clear claims are parked for an hour, for a site that only another policy needs

Found by a tester of votes and appeals. Clear claims waited an hour for a site that only another policy needed.

**Cause.** They joined the repeat that waited for it.

**Fix.** That repeat is not shared.

**Test.** `TestSeatsAndCountsWaitForTheSameSites`.
