# VOTE1: a claimant who names a later day is paid on a corrected figure

Found by a tester of votes and appeals. With a `day` two days after the closure began, 55 hours were paid beside a correction to 31.

**Cause.** An objection whose incident began outside the dates was dropped, and the report of that same incident was not.

**Fix.** An objection stays if it begins within the tolerance of the site's report.

**Test.** `TestAFilterNeverBarsACorrection`.
