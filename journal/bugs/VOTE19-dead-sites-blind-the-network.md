# VOTE19: three dead pages stopped all judging

**Found by** a tester of voting. Two insurers had claimed on the same three pages, which then went down. A third insurer's claim, on sound sites, was never fetched and ended undetermined.

**Cause.** A validator tests its own link on pages that it has reached. When all of those failed it said that it was blind, the hall called it no more, and so no fetch could show otherwise. It offered to try again only if the pages were all one application's.

**Fix,** in `judge/health.go`, with no change to the rules:

- Any doubt that probes cannot clear lapses after 20 s. That includes probes which meet a wall or a hold. Those had kept a seat from ever naming its dead site.
- When it lapses, waiting seats fetch again. They used to blame their sites for what might be the validator's own outage.
- From the second round, probes cover the last 32 applications and not only three.

**Tests.** The four in `judge/health_test.go`. Each failed without the fix. The story in `trouble.txt` that pinned the retrial at a minute now has 20 s.

**Cost.** A validator whose link really is dead takes seats again every 20 s, until it has found that out anew: two seconds if fetches fail, and about ten if they hang. If every page that a quiet network knows is dead, a sound claim still waits up to 20 s. A validator sees the same in both cases. Only a hall that calls blind validators could end that wait, and that would change the rules.
