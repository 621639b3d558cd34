# V18: a site could pass its own delays off as the validator's rate, for ever

**How it showed.** Since [V13](V13-a-sites-rate-used-up-patience.md), a page that finds no turn uses up no patience, and no appeal does without it. In simulated time a site could bring that about on every try.

- One link led through new hosts, each with a robots.txt that redirects. With nobody else in the line, ten reads of ten ended as having found no turn. So an appellant's link could hold up an appeal.
- A site asked for a moment again and again, and now and then a retry found no turn. The seat never gave up, though it should have after a minute.

Beside these, a site could use up nearly all of a read's time and then redirect to a host whose robots.txt was not yet known. That file was then kept as unreachable for 2 s, for every application.

**Cause.** [V12](V12-a-sites-line.md) took the line out of a page's time, but not out of its robots.txt's, which got only what the page had left. And any try that found no turn started the minute afresh.

**Fix.** A robots.txt waits for its turns as a page does, and has its own `timeout`. Other reads wait for it only so long, and have then found no turn.
A fetch fails once its site has put off each application that wants it twice, over a minute apart, whatever came between.

**Tests.** `TestASiteCannotPassItsRedirectsOffAsALine`, `TestARobotsFileIsNotCalledUnreachableForAnotherSitesDelay` and `TestASiteThatAsksForTimeKeepsNoSeatForEverThoughItHasALine`. None was run on real validators.

**Found by a later review.** A robots.txt that took nearly its whole `timeout` to ask for no time was asked for by each read in turn. Of five links to its site, three then ended as having found no turn, with nobody in the line.
A read that gives up waiting now counts as put off, if the site put off a renewal meanwhile. `TestASiteCannotPassItsSlowRefusalsOffAsALine` shows it.

**Cost, and what is left.** A read can take twice its `timeout`, besides its waits. One that is led on so can take 42 turns, or 21 s at the default rate, so many such links still make an appeal late.
