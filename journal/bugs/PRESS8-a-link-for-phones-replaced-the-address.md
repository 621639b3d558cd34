# PRESS8: a sitemap's link for phones replaced each address

A tester of the way from a page to a vote found it. No entry then fitted the template's pattern, and the market closed on No.

**Cause.** The first alternate link won, whatever it led to, and a list with no article on it passed for silent.

**Fix.** A sitemap gives only its `loc`, and a feed's links are ranked. A list with no article shows silence only if its titles or dates rule out every entry.

**Test.** `TestAnEntryLeadsToItsOwnPage`, `TestASitemapReachesBackOnlyByItsArticles`.

**Cost, and what is left.** A site is unheard if its only list is a sitemap in which nothing fits the pattern.
