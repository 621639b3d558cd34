# TWIN4: a payer held a claim for as many windows as it had decoys

A tester of payments found it. Ten invented shocks on the payer's own feed stood ahead of a true claim, each a twin of the next. Each overturn had the next reviewed, which opened its window for another appeal. The claim waited nearly nine windows.

**Cause.** Each question's reviews were bounded, and a chain of them was not.

**It is open.** `TestReviewsUnderOneEditionHoldUpNoOther` is expected to fail.

**What failed.** While another edition's question waited behind it, the fall of an answer that had had a review opened no window that had closed. That ended the chain.
But a second correction then missed a twin that was far off, under appeal, or past its windows, and it was paid. That is worse than a wait, so the fix was undone.
`TestASecondCorrectionReachesAFarTwinThoughAnotherEditionWaits` and `TestASecondCorrectionReachesTwinsThoughAnotherEditionWaits` guard against it.

**Rejected.** To spare the owner's questions would pay them over a correction, and a watch or an accomplice could ask the decoys.
To cut only between different beginnings leaves a chain of decoys that are a tolerance apart.

To end a decoy as `refuted` when a late review changes its answer would save its windows. But the payer's feed can be down for a patience in each review, so the chain would remain. To end it with no review would let a payer void true claims whose windows have passed, by appealing a revised aftershock ahead of them.
