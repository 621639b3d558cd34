# LAST2: a payout stands over a correction, if a second link and another site are down

**Found by** a tester of the fixes to holds and offers.

**How it showed.** A and B report 60 hours, and C is silent. An appeal gives two links at A, which are down, so it is held. One comes back with 10 hours, and C's feed goes down for good. The claim was paid.
So it was if the correction was made in place, or was listed in the feeds and its readers differed on the figure.

**Cause.** A vote that still lacked any link was taken to have found nothing new.

**Fix.** A vote must come to an award that was counted, or find the pages gone. One that waits for a site is compared with the same seat's earlier vote.
If more seats find something new than could be liars, the rest must be more than liars and slips could be, and the news must not be from a link.

**Tests.** `TestALinkThatStaysDownHidesNoNewsFromAHoldsLastTry` and `TestNoPayoutStandsWhileThoseWhoReadItsLinkWaitForAnotherSite`.

**Not taken.** To ask only whether a new link has loaded misses the other two forms. To let no waiting vote leave the count would void a close call whose pages have not changed.

**Cost.** If a close call's third site is down, and the models read the other two differently than before, the claim ends undetermined.
