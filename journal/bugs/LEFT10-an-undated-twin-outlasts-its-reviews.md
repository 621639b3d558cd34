# LEFT10: an undated twin with no review left is paid over a correction of its own pages

**Found by** a review of what earlier fixes had left.

**How it showed.** On a policy that pays once and dates nothing, other appeals use up a claim's two reviews. Its pages and a twin's are then corrected, and the payer wins against the twin. The claim is paid 1,000.

**Cause.** A verdict ends such a claim only if they share an id, a source or an article, and nothing reads its pages again.

**Fix.** Such a claim has a third review, when it would otherwise become final. Nobody can use that up, since the claim is settled as soon as it is upheld. If it changes the answer, any later fall refutes the claim.

**Tests.** `TestAnUndatedTwinWithNoReviewLeftIsNotPaidOverACorrectionOfItsOwnPage` and `TestAClaimantCannotUseUpTheLastReview`.

**Cost.** Three more rounds in a question's bound. A third review that changes an answer opens its windows, and the claims behind it wait.
