# CURE2: an article on an old incident voided every claim on a new loss

A tester of payments claimed an old closure, put two of its articles behind a paywall, and claimed a closure 90 days later. It ended undetermined.

**Cause.** A remembered article had only the day of its reading, so an unread one outranked every report published before that day.

**Fix.** It also keeps the dates of the claims that relied on it. A claim on other dates still reads it, since it may be a late correction, but does not wait for it. That costs two numbers an article.

**Test.** `TestALostArticleOfOtherDatesVoidsNoClaim`.

**Still open.** Two incidents so close that their claims' dates meet: `TestALostArticleOnANearbyIncidentVoidsNoClaim`. Telling those apart takes the article's own date or incident, which votes do not carry.
