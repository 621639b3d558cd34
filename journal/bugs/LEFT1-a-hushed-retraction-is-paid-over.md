# LEFT1: a claim is paid over a retraction that only a question for the latest had read

**Found by** a review of what earlier fixes had left.

**How it showed.** Sites report a closure, and then that the port had stayed open. A question that names no day reads that. The retractions go behind a paywall, and state no change. A claim on the closure's own day is paid 1,000.

**Cause.** Since [REDO1](REDO1-an-all-clear-voids-a-closure.md), such a denial binds that claim only if its page states a change. A policy keeps nothing of an article's text, so it cannot see that this one has changed.

**Fix.** A policy keeps the length and a digest of each article's text. An opposing article that has lost its text counts as gone. See [the journal](../what-a-policy-remembers.md).

**Tests.** `TestARetractionThatWasReadForTheLatestBindsOnceItIsHushed`, `TestADenialThatLosesItsTextIsNotPaidOver` and `TestLiarsCannotChooseTheTextThatAPolicyRemembers`.

## The limits

**A lost text.** A question for the latest closure reads "not closed" from an article, which then becomes a teaser. In one world the article retracted the closure, and nothing is owed. In the other it told of a later day, and the claim is owed.
The first hearing had the same votes in both worlds, and the pages are now the same too. So both claims end undetermined. The same holds if an offered edition read the article: its fields may have been harmless, or may have made up the denial. The tests above show the safe side.

**A rewritten text.** The article is replaced by one as long, which says that the port is open today. In one world a retraction has been written over. In the other an all-clear has been reworded, or shows another advertisement. Here the claim is paid.
Everywhere else a page that still answers is taken at its present word, even if it now repeats the report. And to refuse would void such claims on every site whose text varies from reader to reader. `TestADenialThatKeepsItsTextVoidsNoClaim` shows it.
