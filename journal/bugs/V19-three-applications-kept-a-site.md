# V19: three applications could keep a site from a fourth

**How it showed.** In simulated time, three applications with older hearings kept asking one site for more than its rate. A fourth got no turn for its one page in the minute for which it tried.
Since [V13](V13-a-sites-rate-used-up-patience.md) its question would not even have run out of patience.

**Cause.** A turn left its application in debt for only two more turns. Among those with no debt the oldest hearing went first ([V12](V12-a-sites-line.md)), whosever it was.

**Fix.** In a site's line a debt lasts for forty turns, so applications go round.

**Test.** `TestOthersOlderHearingsDoNotKeepASiteFromAnApplication`, with 3 and 20 others, and with redirects.

**What is left.** If over forty applications crowd one site at once, the oldest hearings still go first. A longer round would outlast the 30 s for which a redirect waits.
`TestOverFortyApplicationsDoNotKeepASiteFromAnother` shows it, and is expected to fail. Behind sixty others, an application gets no turn in a minute, though one round of them all would take about half of that.
