# H14: a change of validators during wordings voided a clear claim

**Found by** two independent reviews, one of the kernel and one of keys and seals.

Also N7. Where the award reads a text, an epoch just after the count ended a unanimous claim as a disagreement, and named those who had left as withholders. With no liars, it could stay parked for its whole patience.

**Cause.** A hearing on wordings is by the draw of its count, and was never drawn afresh. Those who left were seats that never answer.

**Fix.** If such a hearing cannot finish because validators have left, the whole round starts over with a fresh draw. Those who left are never named.

**Tests.** `TestAnEpochDuringWordingsVoidsAClearClaim` and `TestAClaimWhoseTextMattersOutlastsAChange`, in `internal/hall`.

**Cost.** It uses a round. See [N17](N17-changes-strand-an-appeal.md) for an appeal that ran out of them.

**Found afterward.** A hearing that was stuck because its pages were down also started over at each change, though a fresh draw could do no better. Four changes in an outage of ten minutes so voided a payout under appeal.
It now waits to start over while over a third of the validators cannot read the subject, until its patience ends (`startsOver`, and `TestChangesWhileAnAppealsPagesAreDownDoNotUseUpItsRounds`).
