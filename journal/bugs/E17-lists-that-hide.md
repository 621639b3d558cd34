# E17: a list that hid its articles was taken for silence

**Found by** someone whom the record does not name.

**How it showed.** Two papers had reported 53 hours, and a seat voted "nothing reported", which is a final no after the deadline. Their feeds were empty, or had renamed their items, or led through a counter on another domain, or had rolled over under one old entry that was pinned. Or an index named a sitemap on another domain, or one of pages that are no articles.

**Cause.** Any list that could be parsed, and had one old entry or few entries, was taken to be whole.

**Fix.** A feed with no entries is a fault, unless its address has a query. Old entries above the newest show nothing. A list with no article's address cannot make up for another, and cannot show silence if it has a headline on the subject. An empty sitemap, and one that is not read because of its domain, count as rolled over.

**Tests.** `TestListThatHidesItsArticlesIsTakenForSilence`.

**Cost, and what is left.** A site whose feed is rightly empty, such as one of alerts, is unavailable then; a selector can read such a feed. A short feed is [E22](E22-short-feed.md), and an empty one in an appeal is [E23](E23-appeals-voided.md). An old sitemap in an index is not read, and is taken to be one of articles. A list with gaps does not bar a report, since many indexes always have gaps.
