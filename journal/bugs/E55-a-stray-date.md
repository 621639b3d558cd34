# E55: a date in a caption, a subheading or a related item became the page's

**Found by** an independent tester of the clients and connectors.

**How it showed.** A correction had "File photo: the port of Kessa on 3 March 2019" above its dateline. It was dated 2019 and passed over, and the old report was paid. A subheading did the same, and so did a list of related articles in JSON-LD.

**Cause.** The reader took the first short line with a date, and the first `datePublished` in a script. The judge then took its guess for sure, though the site's own feed said otherwise.

**Fix.** A caption or a heading dates a page only if it tells a time and nothing else. Of valid JSON-LD, only the nodes that describe the page are believed.
Other lines can mislead too. So if a date from the text rules an article out, and its own site lists it as published within the dates, the page is unavailable.

**Tests.** Rows of `TestDates` in `internal/web`, and `TestACorrectionThatSeemsOlderThanItsSiteSaysIsNotPassedOver` in `internal/judge/desk`.

**Cost, and what failed.** A site that lists an old article as new, and dates it only in its text, is unavailable. At first a date in markup was doubted too. That made a site unavailable whose feed merely repeats last year's article, and was undone.
JSON-LD that is not valid is still searched for its first date.
