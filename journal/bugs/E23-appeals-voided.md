# E23: an appeal voided an answer, though nothing was against it

**How it showed.** In three ways, no seat ever voted in an appeal.

- The cited articles had been deleted. But only a report overturns a report.
- The cited article had left its feed, which had no other entry. A correction in that article then did not count.
- A template had named pages and one dead feed, and the appellant linked later articles that said just what the named pages did.

**Cause.** [E18](E18-corrections-passed-over.md) made a cited article that is missing a fault for good, and [E17](E17-lists-that-hide.md) an empty feed.
And a link was doubted whenever another site's list was down, whatever its own site said.

**Fix.** A cited article that is missing is waited for as long as any link, and has then vanished. To an appeal, an empty feed has rolled over, unless it has links in elements
that are not known as entries. Beside a dead feed, a site's named pages stand if the link says the same.

**Tests.** `TestCitedArticleThatStaysGoneVoidsTheAnswer`, `TestFeedThatHasEmptiedVoidsAnAppeal` and `TestLinkBesideADeadFeedVoidsTheAnswer`.

**Cost, and what is left.** A fault that looks like either is taken for it: a cited article that answers 404 for a whole patience, or a well-formed feed that is empty during an appeal.
A correction that is only there is then missed, as is one that has rolled off its feed. `TestACorrectionThatIsMissingForAWholePatienceIsNotPaidOver` shows it, and is expected to fail. Beside a dead feed, a link that reports where the named pages are silent still leaves its site unavailable.
