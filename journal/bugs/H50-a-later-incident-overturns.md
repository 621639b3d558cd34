# H50: an appeal overturned a true payout with a different incident

**Found by** an independent tester of the core.

**How it showed.** Under `earthquake_cover`, a claim on a shock of 7.1 was accepted. The payer appealed once that had rolled off the feed, and an aftershock of 3.0 took its place, for good.
A shock that came after the claim did the same, even with the first still on the feed. No validator lied.

**Cause.** A count takes a later incident for silence only if it began after the question, and beyond `within` ([H2](H2-correction-counted-as-silence.md)). Any other passes for a corrected date.

**Fix.** The count cannot do better. If it took every later shock for silence, a 7.1 that was corrected to less than its aftershock would be paid. But a seat has the rows. Where the template maps data and its `incident` has `from` and `before`,
an appeal's seats are given the sure report that stands (`Case.MapAgain`). They leave out what began after the question, if anything earlier is there. And they find nothing if every row of the feed, kept or not, came after the report.
A feed that still reaches back is read as before, so a shock that was corrected, moved or withdrawn is still overturned. So is one that differs only in its beginning, which is taken for a corrected date.

**Tests.** `TestAnAppealDoesNotTakeALaterShockForACorrection` and `TestASeatFindsNothingOnAFeedThatTheReportHasRolledOff`.

**Cost.** A hearing's stored origin has one more field. Such an appeal may go through its rows three times. On a feed with no older row, a report whose beginning is put later by more than the tolerance,
and whose other fields are corrected too, now looks like one that has rolled off, and stands. So does one that was withdrawn, as it always did if nothing took its place.

**The new miss** has a test that is expected to fail, `TestAnAppealSeesACorrectionThatMovesAFeedsOldestRowLater`. A feed had a 7.1, and now has only a 5 that began ten minutes later. If that is a correction nothing is due, and if the 7.1 has rolled off ahead of its aftershock all is.
The report and the feed are the same in both, so no rule is right for both. To end undetermined was tried: a seat took such a feed for unavailable, unless what it found began after the question. That test then passed, but the true claim that first showed this bug ended undetermined
and unpaid, for good, since its shock is no longer on the feed. A payer can bring that about by when it appeals, and no party can bring about the miss. So it was undone.

**Left.** Pages that a model reads, and data with no `from` and `before`: `TestAnAppealDoesNotTakeALaterClosureForACorrection`, which is expected to fail. A page that said "55 hours from the 16th" and now says "3 hours from the 24th"
is the same page whether it was corrected or has gone on to the next closure, so no rule on it is right for both. To take it for silence would pay on a report that was corrected, or pay a misdated incident twice, and a payment cannot be taken back.
