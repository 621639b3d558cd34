# PRESS6: a market east of UTC skipped the reports of its first hours

A tester of the way from a page to a vote found it. A launch at 07:30 on 1 June in Sydney was never read, and the June market closed on No.

**Cause.** The dates of `articles` are in UTC, and those of a `period` in its zone. Nothing compared them.

**Fix.** `holdPeriod` widens the dates to the period at both ends, so stored templates are mended with no move. A subject's key keeps the declared dates, because `verify` works it out again for old results.

**Test.** `TestArticlesAreReadFromAllOfAPeriod`.

**Cost, and what is left.** A template whose period begins long before its articles now needs lists that reach back that far.
