# E74: a report stood though the part of the sitemap with its correction was never read

**Found by** an independent tester of the clients and connectors.

**How it showed.** Two sites had corrected 53 hours to 31, and the claim was paid. Their sitemaps had five parts with no dates, oldest first, or five sections of which four had changed more lately, or over 5,000 entries with no dates.

**Cause.** Only four parts were read. Where there were no dates the first parts and entries were kept, which are usually the oldest. And a gap bars silence, but no report ([E17](E17-lists-that-hide.md)).

**Fix.** Twelve parts are read. Where dates do not say which parts or entries are the newest, they are taken from both ends.

**Test.** `TestACorrectionAtTheEndOfALongSitemapIsRead`, in `internal/judge/desk`.

**Cost.** Up to eight more requests for an index, which is four seconds at the default rate. A fault in any of them makes the site unavailable. More sites can now show that they are silent. The unread gap of a long sitemap with no dates has moved from its end to its middle, so a correction there can be missed where it was not before.

**What failed.** To let no report stand beside a gap. Then a site with a long sitemap never has a voice, though it has corrected nothing, and `TestAReportStandsThoughItsSitemapIsLong` failed. It was undone.

**An index within an index** was a gap, so a correction in it was paid over. It is now read. The parts of the outer index have equal shares of twelve further parts, and at least two each.
The shares are fixed beforehand, so validators read the same parts in whatever order the indexes arrive. What is past a share, or in a third level, is still a gap.
`TestAnIndexWithinAnIndexIsRead` and `TestIndexesWithinAnIndexShowSilenceOnlyIfAllIsRead` test it. The cost is up to 24 more requests for such a site, which is twelve seconds at the default rate, and a fault in any makes it unavailable.
`tallyhall read --list` now shows the undated parts of any index from both ends.

**Still open.** A correction that is only in a part which is not read is missed. `TestACorrectionInTheMiddleOfALongSitemapIsNotPaidOver` shows it.
An independent tester also found that a report which once stood now waits if the fifth part is missing. That stays, since the part may have the correction. `TestAReportStandsThoughAPartOfItsSitemapIsGone` shows it.
