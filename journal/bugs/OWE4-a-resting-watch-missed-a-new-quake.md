# OWE4: a watch did not claim a new quake, because it was resting

**Found by** a tester of payments and watches.

**How it showed.** Claims behind a paid shock had found nothing, so the rests had grown. A new incident with the same award became the finding, and left the feed unclaimed.

**Cause.** Claims on the finding and claims behind it shared one count of misses.

**Fix.** Each has its own (`effort`). A finding that began later than any that was claimed starts afresh, and waits for no claim behind another.

**Test.** `TestClaimsBehindAFindingDelayNoNewIncident`, in `internal/hall`.

**Cost.** Three more numbers for each watched policy. Starting afresh at any other beginning was rejected, since a finding that wavers would never rest.
