# E2: while a feed was down, an older report spoke for its site

**Found by** an independent review of evidence.

**How it showed.** Two papers had corrected 53 hours to 31, and their feeds were down for 25 s. An appeal read what had been cited, and four real validators paid.

**Cause.** A page that failed had no date, so it was sorted last, and never reached once an older page had reported.

**Fix.** A page that was not read, and is not known to be old, now comes before every dated one, and makes the site unavailable. A link on a site whose feed is on another domain likewise waits for the lists that may be that site's.

**Tests.** `TestOutageIsPassedOverForAnOlderReport`, `TestFinalAnswers/feeds-down-in-appeal` on four real validators, and `TestNoFaultChangesAVote`, which crosses each fault with each place.

**Cost, and what is left.** A site whose feed is gone can no longer speak through links. A claimant's link that cannot be read makes its site unavailable, for that question alone.
