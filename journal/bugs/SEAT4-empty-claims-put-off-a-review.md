# SEAT4: a twin's review comes after the feed has rolled, and silence pays it

A tester of hearings put sixteen empty claims between two on one shock. The payer won against the first. The twin's review came later, found the row gone, and paid.

**Cause.** A review let silent sites stand for the old report, as any appeal does, though the network had seen that report refuted.

**Fix.** In a review, the sources conflict if fewer than a quorum still report.

**Test.** `TestSilenceUpholdsNoReportThatATwinsAppealHasRefuted`.

**Cost.** A true twin whose pages have gone is no longer paid after a mistaken verdict.

**What failed.** At first a wholly silent review ended in disagreement, since the count took a silent vote to repeat the old answer, and so to back no other.
