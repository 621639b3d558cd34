# PRESS7: one old entry made a rolled sitemap silent

A tester of the way from a page to a vote found it. A sitemap had two days of news and one article of last year, and the market closed on No.

**Cause.** The cure of READ3 covered only feeds.

**Fix.** A sitemap of news rolls, its order shows nothing, and its entries count by their last change. In any sitemap only articles count. A feed in order of change reaches back only to its oldest change.

**Test.** `TestASitemapReachesBackOnlyByItsArticles`, `TestAFeedInOrderOfChangeReachesBackOnlyToItsOldestChange`.

**Cost, and what is left.** Some quiet sites need a second list. A plain sitemap with one old article is still believed, since a new, quiet site sends the same bytes.
