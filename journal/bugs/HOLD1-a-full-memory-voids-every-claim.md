# HOLD1: once a policy's memory was full, any appeal voided a true claim

A tester of appeals had the payer ask 11 questions with six links each, or 20 with none. The holder's true claim was accepted, and the payer's appeal then left it undetermined for good.

**Cause.** The fix that marks forgotten corrections. Old denials outweighed a new claim's own reports, which found no room, and left a mark on their own incident. The mark was laid to whoever asked last.

**Fix.** Each article notes whether only the owner's questions relied on it, and those have their own room. Within a room, articles that won an appeal stay, and then the latest read. A policy may now keep 192 addresses, twice as many.

**Tests.** `TestAFullMemoryVoidsNoTrueClaim` and `TestAClaimantCannotCrowdOutACorrectionThatTheOwnerBrought`.

**Second fix.** A room's mark was one span, so forgetting articles on two distant days voided every loss between them. A room now has 32 marks, one for each time, and joins the nearest two when it needs more.

**Tests.** `TestWhatAnAskerCrowdsOutVoidsNoLossOfOtherDates`, and `TestAFullMemoryMissesNoIncidentAndBlursNoneWithinItsBound` for the bound.

**Still open.** Let a policy have b bits of memory, and let there be b + 1 reports, each of which may have had an unlisted correction read. Two of those pasts leave the same memory, and they differ on some report.
A claim on that report, with no link, shows the validators the same pages and memory in both. If it is paid, it is paid over a correction in one past. Otherwise it is a true claim that is stopped in the other. We stop it. More room only moves the bound.
But the bound is our choice: every node keeps the records of those hearings, so validators could tell the two pasts apart. A memory that grows with them has not been tried. `TestAFullMemoryOpposesNoLossThatNobodyDenied` is expected to fail.
