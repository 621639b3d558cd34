# E11: a vague report ended the reading early

**Found by** an independent review of evidence.

**How it showed.** With "more than 24 hours", 53 and 53, a seat that heard the first two voted for an answer worth nothing. With five sites it could pay wrongly.

**Cause.** A bound backs any number within it. It was counted toward the margin over the unread sites, though it would back those too.

**Fix.** Where a bound is among the backers, the unread sites are tried at each end and each number. Trying every five of eight kinds of report then showed two more cases: an unread bound can make an answer of numbers that conflict, and can narrow a bound from which one site differs. A seat now waits in both.

**Tests.** `TestVagueReportEndsTheHearingEarly`, `TestUnknownSitesCouldChangeTheAward` and `TestNoEarlyAnswerChangesAnAward`. A row of `TestWeighing` called 10, 20, 30 and 40 hours a conflict with one site unread. It pinned the bug, as the row now beside it shows.

**Cost, and what is left.** Those cases take one more reading. Numbers that conflict while another site is down now wait for it.
