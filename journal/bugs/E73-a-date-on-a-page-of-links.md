# E73: on a page of links, "Updated" or a date in a headline hid the article

**Found by** an independent tester of the clients and connectors.

**How it showed.** A site's list of headlines had "Updated 4 January 2027" under a correction, which was after the template's dates. It was never fetched, and the old report was paid. A headline such as "Kessa shut in worst storm since 3 March 2019" did the same. Where that was the only report, a true claim was denied.

**Cause.** An entry took the first date in its lines, whatever that was of. [E54](E54-edited-after-the-dates.md) and [E55](E55-a-stray-date.md) had mended only feeds and articles.

**What two fixes caused,** as independent testers found. Both chose a better date among an entry's lines. The first put any `<time>`, and then "Updated", above a byline. The second let any later dateline displace a byline with "5 min read" in it, such as that of the last comment, and threw away the date of a lead story's card.
Both paid wrongly, and both are gone.

**Fix.** An entry has its first date, as it always had, and nothing displaces it. The reader only notes that the true date may be earlier or later. Such an entry is not ruled out on that side: its article is fetched, and goes by its own date. Within the template's dates nothing changes.

- A line with "Updated" may be later than the article.
- Another date in the entry counts for its side, unless it is a later update below a plain dateline.
- A date after "since" or "until" is in doubt on both sides. So is one in the title, or beside a word such as "photo", unless five of the list's entries, or most, are dated that way, as lists of notices are.

**Tests.** `TestHowAPageOfLinksDatesItsEntries`, in `internal/web/index`, and `TestADoubtfulDateOnAPageOfLinksHidesNoCorrection`, in `internal/judge/runner`.
The testers' 25 cases of lists are all right on four real nodes, twice each.

**Cost.** More articles are fetched. If one of those has no date of its own, or there are too many to read, its site is unavailable, though the list's date may have been right.

## A date in doubt still ordered articles, and made a list reach back

**How it showed.** Neither article had a date of its own, and the report's entry said "Updated" after its correction. It was paid. And a new entry that recalled a day in 2019 made a site whose report had rolled off pass for silent.

**Fix.** The doubt goes with the article to the judge. One with no date of its own may be of any time on the doubted side (`span`), so the others are read too, and must agree.
A date that may be too early does not show that a list reaches back, unless most of the list's articles have one. Without that exception a list of notices, each "since" some day, could never be silent.

**Tests.** `TestADoubtfulDateOnAPageOfLinksPutsNoReportAfterItsCorrection` and `TestADoubtfulDateDoesNotMakeAPageOfLinksReachBack`. `TestADoubtfulDateOnAPageOfLinksHoldsUpNoPlainCase` shows what stays available.

**Cost.** A story that develops waits if its articles have no dates and the list's are in doubt. A list whose only old entries are in doubt has rolled over.

**What that left.** A short summary with no full stop, and with none of those words, still dates an entry that has no other date. `TestASummarysDateIsNotItsEntrys` shows it, and is expected to fail.
A list on which most entries recall a day, one of them an old one, still seems to reach back.

An independent tester of the last mend saw that if a feed and a page of links both list undated articles, the first to arrive decides whether their dates are in doubt. One claim of three then ended undetermined. Now the date that is not in doubt counts, as [E93](E93-a-report-that-was-touched.md) tells.

## How it ended

**Fixed.** A page of links dates no entry, so each article goes by its own stated date, and such a page shows silence only as a confirmed search. The test is `TestAPageOfLinksDatesNoEntry`.
