# LEFT10: an undated twin with no review left is paid over a correction of its own pages

**Open. Found by** a review of what earlier fixes had left.

**How it shows.** On a policy that pays once and dates nothing, other appeals use up a claim's two reviews. Its pages and a twin's are then corrected, and the payer wins against the twin. The claim is paid 1,000.

**Cause.** A verdict ends such a claim only if they share an id, a source or an article, and nothing reads its pages again.

**What was tried.** To end it with no such tie voided a good submission, which was [REDO3](REDO3-other-submissions-refute-a-good-one.md). One more review has not been tried.

**Test.** `TestAnUndatedTwinWithNoReviewLeftIsNotPaidOverACorrectionOfItsOwnPage` is expected to fail.
