# E102: a page that a style hides whole is read

**Fixed** as [OLD3](OLD3-hidden-page-is-paid.md). This page tells why it was first taken for a limit.

**Found by** a review of the reader's last guesses.

**How it shows.** A style hides every word of a page, and the page is read as if it did not. A publisher who withdrew a report in that way would still be heard to make it.

**Two worlds.** In one, a linked script shows the page once it has loaded, or has seen that it is not in a stranger's frame. That is a usual guard against flicker and clickjacking, and the report stands.
In the other, the script does not, and the report is withdrawn. Validators run no scripts, so they get the same bytes in both.

**What was tried.** Without the rule, none of 330 news pages changed its score, so neither world is common among newspapers. But every page of a site with that guard would be unheard,
and a withdrawal that leaves a blank page, with no word to its readers, is by far the rarer. A page that shows anything at all gets no such benefit.

**Test.** `TestAPageThatIsHiddenWholeStillKeepsItsWordsApart`: what a further rule hides stays out of own text, and the rest can still object.
