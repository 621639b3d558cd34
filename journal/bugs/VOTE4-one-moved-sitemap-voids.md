# VOTE4: one site's redirected sitemap makes every vote "the sources conflict"

Found by a tester of votes and appeals. One paper's sitemaps moved to a new domain, and every vote was a conflict.

**Cause.** The sublist was filed under the new domain, as one more voice.

**Fix.** It is filed under its lister.

**Test.** `TestSilenceMustBeShown`.
