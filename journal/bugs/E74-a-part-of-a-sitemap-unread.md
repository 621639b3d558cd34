# E74: a report stood though the part of the sitemap with its correction was never read

**Found by** an independent tester of the clients and connectors.

**How it showed.** Two sites had corrected 53 hours to 31, and the claim was paid. Their sitemaps had five parts with no dates, oldest first, or five sections of which four had changed more lately, or over 5,000 entries with no dates.

**Cause.** Only four parts were read. Where there were no dates the first parts and entries were kept, which are usually the oldest. And a gap bars silence, but no report ([E17](E17-lists-that-hide.md)).

**Fix.** Twelve parts are read. Where dates do not say which parts or entries are the newest, they are taken from both ends.

**Test.** `TestACorrectionAtTheEndOfALongSitemapIsRead`, in `internal/judge/runner`.

**Cost.** Up to eight more requests for an index, which is four seconds at the default rate. A fault in any of them makes the site unavailable. More sites can now show that they are silent. The unread gap of a long sitemap with no dates has moved from its end to its middle, so a correction there can be missed where it was not before.

**What failed.** To let no report stand beside a gap. Then a site with a long sitemap never has a voice, though it has corrected nothing, and `TestAReportStandsThoughItsSitemapIsLong` failed. It was undone.

**What that left.** A correction that is only in a part which is not read is missed. `TestACorrectionInTheMiddleOfALongSitemapIsNotPaidOver` shows it.
An independent tester also found that a report which once stood now waits if the fifth part is missing. That stays, since the part may have the correction. `TestAReportStandsThoughAPartOfItsSitemapIsGone` shows it.

**Reading an index within an index was built, and undone.** Each outer part had a fixed share of twelve further ones. That found the correction, but an independent tester showed on real nodes that the answer then turned on which of two indexes arrived first,
that a site with an unread part on another domain passed for silent, and that one site got 367 requests where it had 15.

## How it ended

**Fixed, but for a limit.** A part that is not read is a gap, beside which no report stands, unless a list with titles reaches back to it.
The tests are `TestACorrectionInTheMiddleOfALongSitemapIsNotPaidOver` and `TestAReportStandsThoughItsSitemapIsLong`.

**The limit.** A part of a site's only list is missing. In one world it has the correction, and in another it has none, and every response is the same. The claim waits (`TestAReportWaitsWhileAPartOfItsSitemapIsGone`).
