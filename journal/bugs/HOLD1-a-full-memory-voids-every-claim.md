# HOLD1: once a policy's memory was full, any appeal voided a true claim

A tester of appeals had the payer ask 11 questions with six links each, or 20 with none. The holder's true claim was accepted, and the payer's appeal then left it undetermined for good.

**Cause.** The fix that marks forgotten corrections. Old denials outweighed a new claim's own reports, which found no room, and left a mark on their own incident. The mark was laid to whoever asked last.

**Fix.** Each article notes whether only the owner's questions relied on it, and those have their own room. Within a room, articles that won an appeal stay, and then the latest read. A policy may now keep 192 addresses, twice as many.

**Tests.** `TestAFullMemoryVoidsNoTrueClaim` and `TestAClaimantCannotCrowdOutACorrectionThatTheOwnerBrought`.

**Still open.** The holder and the named askers share a room, and its mark is one span. A true loss within that span is undetermined until a later report.
An asker may serve either party, so sparing the holder would let its broker crowd out a correction. Several narrower marks have not been tried. `TestWhatAnAskerCrowdsOutVoidsNoLossOfOtherDates` is expected to fail.
