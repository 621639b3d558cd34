# SITEMAP1: a site that has only an index of over twelve sitemaps never gives a deadline's No

**Found by** the author of the [rule on stale indexes](../a-question-about-a-period.md#stale-indexes), and reproduced by a second reader.

**How it shows.** A market names each site by an index of thirteen sitemaps, none of which has a report. After the deadline the seats wait, where they should find that nothing was reported.

**Cause.** A seat reads twelve parts of an index. Sites forget to update an index's dates, so a part that was not read may hold a report, and is never taken for silence.

**It is open, and no limit,** since a seat that read every part could tell. That could take hundreds of fetches for each site, so it would have to be spread over the patience.
Until then, name the site's search too, or a feed that reaches back.

**Test.** `TestALargeIndexWithNoReportIsSilent` is expected to fail.
