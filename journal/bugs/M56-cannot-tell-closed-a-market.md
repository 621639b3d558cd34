# M56: an answer that could not tell closed a market on "no"

**Found by** an independent tester of the core.

**How it showed.** A market on a figure over 48 had the `state` and `settle` of `event_market`. Two of its three feeds had published, 47.5 and 49. A watch asked, and got those bounds, an award of 0 and the note `across_threshold`.
The market closed on "no" for good. When the third feed said 49, the award was 100 and nothing was paid. A market on a dip to 48 within 30 days closed so 30 days early, in spite of its `too_early_if`.

**Cause.** Settling took that award of 0 for a denial, and no expression can see the note. And `too_early_if` was tried only at the least end of the bounds, while the award was that of the other.

**Fix.** An answer with `across_threshold` or `not_worked_out` settles nothing, like an inconclusive one. So a watch has no reason to claim on it either. `too_early_if` is tried at both ends of the bounds.
An end that is not stated, as in "more than two days", is not tried: an expression may overflow there, and a clear claim would then be too early for ever.

**Tests.** `TestAnAnswerThatCannotTellLeavesAMarketOpen` and `TestBoundsAreTooEarlyIfEitherEndIs`.

**Cost.** A market whose sites never get beyond such bounds stays open, as one does whose sites conflict. A state that counts outcomes does not count these. An answer with bounds costs one more try of `too_early_if`.

**Left.** An independent tester of the fix showed the like where the lower award is not 0. Under `pays: once`, bounds of 47.5 to 49 are paid the 10 that is certain, and the 100 that a third site then shows is never paid.
`TestBoundsThatLeaveTheAwardInDoubtUseUpNoSolePayment` is expected to fail. To hold such a payment back was not built: a page that only ever says "more than two days" would then get nothing, where it is now paid what is certain.
