# VOTE8: a skipped site holds an appeal for three days, for a link that cannot matter

Found by a tester of votes and appeals. A dead link on one paper held an appeal for three days, though the other two settled it.

**Cause.** Seats skipped the third site, and the count took two for unheard.

**Fix.** A seat that lacks a link reads every site.

**Test.** `TestSeatsAndCountsWaitForTheSameSites`.
