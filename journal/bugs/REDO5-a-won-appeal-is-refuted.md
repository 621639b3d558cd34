# REDO5: a claim that had won its last appeal was refuted by its own earlier review

**Found by** a tester of the fixes to evidence.

**How it showed.** A review lowered a 7.1 to 6.9. The agency restored it, and the holder appealed and won. The claim ended as `refuted`.

**Cause.** A party's appeal never answered a verdict, since silence could uphold it. That held even when it was won. With a review left, the claim was reviewed a window later, and was void if its row had rolled off.

**Fix.** An appeal that is won, on what a quorum of sites said, answers the verdicts from before it began.

**Test.** `TestAWonAppealAnswersTheVerdictsBeforeIt`.

**Rejected.** To go by the hearing that gave the answer. A hold's later try may not have the articles that won meanwhile.

**Cost.** A question keeps one more number.
