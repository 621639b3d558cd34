# E93: a report that was touched later passed its correction

**Found by** an independent tester of the fixes, who read the code. It was then shown in a test.

**How it showed.** Two articles had no dates, or only the same day. The sitemap gave the report the later `lastmod`, and it was paid over its correction.

**Cause.** [E54](E54-edited-after-the-dates.md) took `lastmod` and Atom's `updated` for a bound against the template's dates. But among a site's pages they were still the time of publication.

**Fix.** An article that has only such a date may be older than any other. And such a date adds no hour to a page's own day.

**Tests.** `TestAReportThatWasTouchedLaterDoesNotPassItsCorrection`, and `TestAnUndatedReportStandsBesideAnOlderArticleThatSaysNothing` for a true claim, in `internal/judge/desk`.

**Cost.** If a site's latest report has only such a date, all of its other articles on the subject are read. The site is unavailable if one of them differs or cannot be read, even where the list's order was right.
So it is if two reports differ and show only the same day. A feed that gives the time of publication avoids both.
