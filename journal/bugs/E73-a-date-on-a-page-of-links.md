# E73: on a page of links, "Updated" or a date in a headline hid the article

**Found by** an independent tester of the clients and connectors.

**How it showed.** A site's list of headlines had "Updated 4 January 2027" under a correction, which was after the template's dates. It was never fetched, and the old report was paid. A headline such as "Kessa shut in worst storm since 3 March 2019" did the same. Where that was the only report, a true claim was denied.

**Cause.** An entry took the first date in its lines, whatever that was of. [E54](E54-edited-after-the-dates.md) and [E55](E55-a-stray-date.md) had mended only feeds and articles.

**Fix.** An entry keeps its first date, unless that is of an update or stands among other words, and a later line tells only a time or begins as a byline does. An update is marked as one. A date in the title, or beside a word such as "photo", counts only if five of the list's entries, or most of them, are dated that way, as lists of notices are. One in a title with "since" or "until" never does. An entry with no date is fetched.

**What the first fix caused,** as an independent tester found. It put any `<time>`, and then "Updated", above a byline. So a summary's "worst since March 2019" hid the article, and an updated report passed for later than its correction. Both paid wrongly. Now only a plain dateline or a byline displaces a date.

**Test.** `TestHowAPageOfLinksDatesItsEntries`, in `internal/web/index`.

**Cost, and what is left.** A few more articles are fetched. A list whose only old date was in one headline no longer reaches back. A short summary with no full stop, and with none of those words, still dates an entry that has no date above it and no plain dateline below. `TestASummarysDateIsNotItsEntrys` shows it.
