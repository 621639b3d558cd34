# H50: an appeal overturned a true payout with a different incident

**The false denial is fixed.** Such a claim is [paid if the aftershock was seen beside its report](OLD12-a-payer-waits-for-the-feed.md), and the rest is a limit. See [how it ended](#how-it-ended).

**Found by** an independent tester of the core.

**How it showed.** Under `earthquake_cover`, a claim on a shock of 7.1 was accepted. The payer appealed once that had rolled off the feed, and an aftershock of 3.0 took its place, for good.
A shock that came after the claim did the same, even with the first still on the feed. No validator lied.

**Cause.** A count takes a later incident for silence only if it began after the question, and beyond `within` ([H2](H2-correction-counted-as-silence.md)). Any other passes for a corrected date.

**Partly fixed.** The count cannot do better. If it took every later shock for silence, a 7.1 that was corrected to less than its aftershock would be paid. But a seat has the rows. Where the template maps data and its `incident` has `from` and `before`,
an appeal's seats are given the sure report that stands (`Case.MapAgain`). They leave out what began after the question, if anything earlier is there. So a shock that comes after the claim no longer overturns one that is still on the feed.

A second tester showed that this let an aftershock overturn a report that had rolled off, where the shock after the claim had counted as silence. That case is as it was before the fix again.
So a shock that is corrected to less than its aftershock, behind a stronger one that is beyond `within`, is still paid.

**Tests.** `TestAnAppealDoesNotTakeALaterShockForACorrection` and `TestASeatLeavesOutWhatBeganAfterTheQuestion`.

**Cost.** A hearing's stored origin has one more field. Such an appeal may go through its rows twice.

**What failed.** A seat also found nothing on a feed whose rows all came after the report. That mended the case that first showed the bug, but it gave three wrong answers that had been right. An independent tester of the fix found the first two.

- A 4.0 stood, and rolled off. The agency listed a covered 7.1 from before the claim. The holder's two appeals missed it, and nothing was paid.
- A 7.1 was moved to another region. The template's selector hid the feed's older rows, so the report seemed to have rolled off, and was paid through two appeals. An address that filters by area would hide them too.
- A feed's only row was corrected from 7.1 to 5, and put ten minutes later. The 7.1 was paid.

A `date` column in the row also defeated the rule. The first could be mended by comparing sizes. But in the third, the report and the feed are just what they would be if the 7.1 had rolled off ahead of its aftershock, so no rule is right for both.
To end undetermined there was tried, and left the true claim unpaid all the same. The rule traded a wrong denial for wrong payments, which cannot be taken back, so it was undone.
`TestAnAppealSeesAStrongerShockOnceTheReportHasRolledOff` and `TestAnAppealSeesACorrectionThatMovesAFeedsOldestRowLater` fail with it.

**Left.** The case that first showed the bug is open: `TestAnAppealDoesNotTakeAnAftershockForACorrection`, which is expected to fail. A payer can bring it about by when it appeals, if the shock rolls off within its window.

So are pages that a model reads, and data with no `from` and `before`: `TestAnAppealDoesNotTakeALaterClosureForACorrection`, which is expected to fail. A page that said "55 hours from the 16th" and now says "3 hours from the 24th"
is the same page whether it was corrected or has gone on to the next closure, so no rule on it is right for both. To take it for silence would pay on a report that was corrected, or pay a misdated incident twice, and a payment cannot be taken back.

## How it ended

In an appeal against a sure report, a site whose beginning is beyond the old one's tolerance is unclear. So another incident no longer denies the claim.

Two worlds remain: the shock has rolled off ahead of its aftershock, or its row was corrected to the aftershock's size and time. The feed is the same, and only the first is owed anything. The sources then conflict, which changes no state, and the claim can be made again.
Both tests that were marked now assert that. So does `TestAnAppealSeesAStrongerShockOnceTheReportHasRolledOff`, whose claim used to be paid in the appeal, and now needs a new question.
