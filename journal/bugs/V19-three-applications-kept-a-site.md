# V19: three applications could keep a site from a fourth

**Found by** a further look at the default rate of a site, after [V8](V8-one-page-fetched-for-each-hearing.md).

**How it showed.** In simulated time, three applications with older hearings kept asking one site for more than its rate. A fourth got no turn for its one page in the minute for which it tried.
Since [V13](V13-a-sites-rate-used-up-patience.md) its question would not even have run out of patience.

**Cause.** A turn left its application in debt for only two more turns. Among those with no debt the oldest hearing went first ([V12](V12-a-sites-line.md)), whosever it was.
A first fix made a debt last for forty turns, and sixty applications then did the same.

**Fix.** A site's line has no debts. Applications go round (`internal/web/line.go`): one joins at the back, goes there again after each turn, and keeps its place while its requests give up and come again.
So no other goes ahead of it twice. Each turn is given out when the rate allows it, so a low rate changes nothing. A redirect waits for a whole round, and 30 s more.

**Tests.** `TestOthersOlderHearingsDoNotKeepASiteFromAnApplication`, `TestOverFortyApplicationsDoNotKeepASiteFromAnother`, and `TestEachRequestHasItsTurnWithinARound`, with up to 100 others, at rates from 2 down to 0.02 a second.

**Cost.** An application that is new to a crowded site waits for one round. A read's first request now waits 2.5 s for its turn before it comes again, whatever the `timeout`.
