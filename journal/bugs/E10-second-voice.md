# E10: a redirect gave a site a second voice, or took another's

**Found by** an independent review of evidence.

**How it showed.** A feed that redirected to its owner's second domain made a quorum alone. Two sites that redirected to posts on honest sites' forums replaced those sites' reports.

**Cause.** A list's site was where its redirects ended, and of two reports that led to one site the later stood.

**Fix.** A list speaks as the source that the template names. A report that rests on another site's word counts only once that site has nothing to say for itself.

**Tests.** `TestFeedThatRedirectsHasTwoVoices` and `TestRedirectReplacesAnotherSitesReport`. One story in `finding.txt` reaches the same vote without a second reading.

**Cost, and what is left.** Such a report waits for the other site, and for as long as that is unavailable.
