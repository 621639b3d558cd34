# LIAR3: an invented link voids a true claim, given liars and one slip

**Found by** a tester of lying validators.

**How it showed.** Sites said 49, 47 and 49 hours, and the payer linked a page that never was. Three liars of ten and one honest seat read the first as 47. Six agreed on the payout, and it still ended undetermined.

**Cause.** A count fails if more seats have read a link and differ than could be liars. A seat was taken to have read it whenever the link could not change its own award.

**Fix.** Its vote must have heard, with all of its links, a site on which the others lack one. An honest seat among such readers then shows that the link exists, whatever it misread.

**Test.** `TestLiarsAndASlipVoidNothingByALinkThatNobodyHasRead`.

**Cost.** An appeal under a template with `articles` rules on each vote by itself, though it differs from another only in which sites were heard.
