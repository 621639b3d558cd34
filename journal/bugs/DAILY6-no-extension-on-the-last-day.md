# DAILY6: cover by the day could not be extended on its last day

**Found by** a tester of daily use.

**How it showed.** At noon on the last day, `amend --until` said to renew instead, which gives a fresh limit. Cover could not be ended that night either.

**Cause.** The amendment's start was put off to midnight, and then compared with the end of cover.

**Fix.** The times are checked as they were asked for. The extension begins at the old end.

**Test.** `TestCoverByTheDayCanBeExtendedOnItsLastDay`.
