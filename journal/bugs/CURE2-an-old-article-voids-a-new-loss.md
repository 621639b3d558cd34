# CURE2: an article on an old incident voided every claim on a new loss

A tester of payments claimed an old closure, put two of its articles behind a paywall, and claimed a closure 90 days later. It ended undetermined.

**Cause.** A remembered article had only the day of its reading, so an unread one outranked every report published before that day.

**Fix.** It also keeps the dates of the claims that relied on it. A claim on other dates still reads it, since it may be a late correction, but does not wait for it. That costs two numbers an article.

**Test.** `TestALostArticleOfOtherDatesVoidsNoClaim`.

**Second fix.** Two incidents so close that their claims' dates met were still confused. An article now keeps the beginning that its hearing found, and is missed only beside a report within `within` of that. The claimant's `day` has no say. Dates remain for hearings that found no beginning. The same test has the cases.

**Still open.** A first hearing does not read a superseded report. So a correction that moves an incident by more than `within` looks like news of another. If it then gives 404 for 45 s, the old report is paid.
That was first called a limit, but a hearing could note which reports an article superseded, and that has not been tried. `TestACorrectionThatRedatesItsIncidentIsNotForgotten` is expected to fail.
