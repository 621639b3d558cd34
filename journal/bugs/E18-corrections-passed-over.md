# E18: a correction was still passed over

**Found by** someone whom the record does not name.

**How it showed.** In each a seat voted for 53 hours, where the sites had come to say 31 or could not be heard.

- A linked notice outranked the primary site's own page, if that gave only its day, or had been corrected since.
- The second page that a template names on a site was down.
- A feed on another domain listed a correction that was not there, or that had no date of its own.
- The correction led to another article.
- A page stopped short, or was cut at 32 kB, above a correction at its foot.
- An apology for an outage passed for a list, since it recommended an article.
- A cited article answered 404 in an appeal. That vote was "nothing reported", which counts for the answer that stands.

**Cause.** The rules of E3, E5, E9 and E13 held only between two articles, or for a list on the articles' own domain. A page that stopped short was marked as cut, and could still report.

**Fix.** Any two pages that cannot be put in order are both read, and a named page may be as late as its last change. A list is believed about a missing article wherever it is believed about the site. An article that honest seats relied on cannot be missing. One that leads elsewhere must have the template's words. A page that ends inside a part of its markup is unreadable, and so is an apology with links. What reads as a correction past the 32 kB joins the page's rest ([E14](E14-reader.md)).

**Tests.** `TestNamedPageIsPassedOver`, `TestCorrectionOnAFeedOfAnotherDomain`, `TestCorrectionIsLostOnTheWay` and `TestCitedArticleThatIsGoneIsTakenForSilence`.

**Cost, and what is left.** A site is unavailable if two named pages of it with no dates differ, or a named page differs from an article and was touched after it. An appeal ended undetermined if the cited articles had been deleted, which is [E23](E23-appeals-voided.md). None of the 181 pages of `TestNewsCorpus` became unavailable. A party's own link that answers 404 is still passed over at once.
