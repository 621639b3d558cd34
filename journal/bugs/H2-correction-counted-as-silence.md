# H2: every seat read the correction, and the old answer was paid

**Found by** an independent review of the kernel.

**How it showed.** A mistaken report was accepted and then corrected. In both of the payer's appeals every seat revealed the correction, and both were lost. Nobody lied.

**Cause.** An appeal counted for the standing answer every vote that was not a conclusive report. That took in a report that is too early, a bound that spans the threshold, and "the sources conflict".

**Fix.** Only a seat that finds nothing counts for the standing answer (`Case.Misses`). So does one that finds only another incident, which began after the question was asked and beyond the template's `within`. A date that is corrected by less is a correction.

**Tests.** `TestEverySeatReadsTheCorrectionAndTheOldAnswerIsPaid`, `TestWhatAnAppealCountsForASurePayout`, and the planted fault "a correction counts as silence".

**Cost.** A right payout is overturned if, at its appeal, a sure count finds that the sources conflict. The claim can be made again.

**Left.** A page that was retracted and one that has rolled over both leave a seat with nothing, and the count cannot tell them apart.
