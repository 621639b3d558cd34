# CURE2: an article on an old incident voided every claim on a new loss

A tester of payments claimed an old closure, put two of its articles behind a paywall, and claimed a closure 90 days later. It ended undetermined.

**Cause.** A remembered article had only the day of its reading, so an unread one outranked every report published before that day.

**Fix.** It also keeps the dates of the claims that relied on it. A claim on other dates still reads it, since it may be a late correction, but does not wait for it. That costs two numbers an article.

**Test.** `TestALostArticleOfOtherDatesVoidsNoClaim`.

**Second fix.** Two incidents so close that their claims' dates met were still confused. An article now keeps the beginning that its hearing found, and is missed only beside a report within `within` of that. The claimant's `day` has no say. Dates remain for hearings that found no beginning. The same test has the cases.

**Third fix.** A first hearing does not read a superseded report. So a correction that moved an incident by more than `within` looked like news of another, and when it gave 404 for 45 s the old report was paid.
Seats now name each article with its time of publication. The policy keeps the span from its question's first date to that time, and misses the article beside any report that the site published then.
Naming the superseded addresses was considered, but that would miss a report which only the second claim links.

**Test.** `TestACorrectionThatRedatesItsIncidentIsNotForgotten`.

**Cost.** Eleven bytes for each article that a vote names in full. If two closures fall within one claim's dates, and the later one's article goes for good, a claim on the earlier one needs another site or a new report.
