# E72: a listed article with a space in its address was passed over

**Found by** an independent tester of the clients and connectors.

**How it showed.** A site's feed listed a correction at `/news/Kessa%20port%20correction`. It was never fetched, and the old report was paid. Where the only report had such an address, a true claim was denied. `%25` did the same.

**Cause.** The guard against addresses that a server might echo or follow refused every space and percent sign. An entry that it refused was as if not listed.

**Fix.** An encoded space is admitted, unless its segment has only spaces and dots. So is a percent sign that cannot be decoded again. An entry that fits the pattern, the words and the dates, and is still refused, counts as an article that could not be read.

**Tests.** `TestAListedArticleWithAnOddAddressIsNotPassedOver` in `internal/judge/runner`, and rows of `TestOnlyArticlesCanBeLinked`.

**Cost.** A site is unavailable if its latest article on the subject has `;`, `%3F` or the like in its path. Parties can now link addresses with `%20`, so the rules for links have changed.

**What that left.** An independent tester found that an old article at such an address makes the site unavailable too, if its list gives no date. That stays: the article cannot be fetched, and may be the correction. `TestAnOldArticleAtARefusedAddressHoldsNobodyUp` shows it.

## How it ended

**Fixed.** An address that a site lists itself is fetched whatever its form. The guard stays for the parties' links, and for another site's list. `TestAnOldArticleAtAnOddAddressHoldsNobodyUp` passes.
