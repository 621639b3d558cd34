# VOTE21: a site that was skipped as slow is never cited, so an appeal pays against the majority

Found by a tester of votes and appeals. Two slow papers denied the closure. An appeal never read them.

**Cause.** A seat named nothing for a site that it was still fetching.

**Fix.** It names that site's newest listed article.

**Test.** `TestWhatWasReadStaysKnown`.

**Cost, and what is left.** A site whose feed had not loaded either is still not cited.
