# E93: a report that was touched later passed its correction

**Found by** an independent tester of the fixes, who read the code. It was then shown in a test.

**How it showed.** Two articles had no dates, or only the same day. The sitemap gave the report the later `lastmod`, and it was paid over its correction.

**Cause.** [E54](E54-edited-after-the-dates.md) took `lastmod` and Atom's `updated` for a bound against the template's dates. But among a site's pages they were still the time of publication.

**Fix.** An article that has only such a date may be older than any other. And such a date adds no hour to a page's own day.

**Tests.** `TestAReportThatWasTouchedLaterDoesNotPassItsCorrection`, and `TestAnUndatedReportStandsBesideAnOlderArticleThatSaysNothing` for a true claim, in `internal/judge/runner`.

**Cost.** If a site's latest report has only such a date, all of its other articles on the subject are read. The site is unavailable if one of them differs or cannot be read, even where the list's order was right.
So it is if two reports differ and show only the same day. A feed that gives the time of publication avoids both.

## The first list to arrive gave the date

**How it showed.** An independent tester named a sitemap and a feed of the same site. A validator that had the sitemap first kept its last changes, and waited. Claims took up to 56 seconds where they had taken nine, and one ended undetermined.

**Fix.** Of a site's entries for one article, the one that says most counts: a time of publication, then a last change, then a date in doubt. Between equals, the template's earlier source does (`compareListings`).
An article that was opened under another date is opened again. `TestItDoesNotMatterWhichListComesFirst` shows it.

**Cost.** An undated article may be read twice. If two lists give different times of publication to an article with no hour of its own, it may be of either, so a report between them waits.
At first the later source was not heeded. An independent tester showed a correction that was listed anew being paid over, and a bare day displacing a feed's hour. Another showed the first again where the second list had only the next day: `TestASecondListIsHeeded`.
A local day cannot be told from such a relisting, so a tester of that mend saw true claims end undetermined outside UTC, where a feed and a page of links agreed. That is kept, since the other rule paid wrongly. No test shows it.
Whether an article is past the number that are read still goes by the first list to arrive.

## Still open: a link to an early story

A report has no date but its last change. The payer appeals with a link to an early story of that site, dated before that change, with a smaller figure. The site is unavailable, and a true payout ends undetermined.

We tried letting such a link count as the older. An appeal then paid over a linked correction, when the report had been touched after it. The two cases have the same dates and lists, so no rule about those can part them, and the wrong payment is the worse.
`TestALinkThatIsOlderThanAReportsLastChange` has both, and the early story is expected to fail. Name a feed that gives the time of publication.

## How it ended

**Fixed.** The early story says "20 hours so far", which is now read as a bound that 53 satisfies ([one site's voice](../site-voices.md)). Both rows of `TestALinkThatIsOlderThanAReportsLastChange` pass.
They declare `date: feed`, since an article that only a `lastmod` dates no longer reports without it. A flat 20 with no stated order has the bytes of a correction, and still stops the answer. That is a limit.
