# E13: a fault was kept as the page's copy, and HTML that stopped short was whole

**Found by** an independent review of evidence.

**How it showed.** After one bad reply, a truthful 304 renewed it until the page next changed. HTML with no stated length that ended "came to 5" was read as whole.

**Cause.** A reply was kept before it was parsed, and nothing checked that a page of HTML had ended.

**Fix.** A copy that cannot be read is dropped, and so is one whose date a 304 contradicts. No copy is offered after a minute. HTML that only the connection's end delimits must have its end tag. A page that ends inside its article is unreadable ([E18](E18-corrections-passed-over.md)). An encoding that was not asked for is a failure.

**Tests.** `TestFaultIsKeptAlive`, `TestHTMLThatStopsShortIsTakenForWhole` and `TestNoFaultChangesAVote`.

**Cost, and what is left.** A page that is read often is downloaded whole once a minute. Plain text or CSV that stops short, with no stated length, still looks whole.
