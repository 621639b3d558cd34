# HOLD1: once a policy's memory was full, any appeal voided a true claim

A tester of appeals had the payer ask 11 questions with six links each, or 20 with none. The holder's true claim was accepted, and the payer's appeal then left it undetermined for good.

**Cause.** The fix that marks forgotten corrections. Old denials outweighed a new claim's own reports, which found no room, and left a mark on their own incident. The mark was laid to whoever asked last.

**Fix.** Each article notes whether only the owner's questions relied on it, and those have their own room. Within a room, articles that won an appeal stay, and then the latest read. A policy may now keep 192 addresses, twice as many.

**Tests.** `TestAFullMemoryVoidsNoTrueClaim` and `TestAClaimantCannotCrowdOutACorrectionThatTheOwnerBrought`.

**Second fix.** A room's mark was one span, so forgetting articles on two distant days voided every loss between them. A room now has 32 marks, one for each time, and joins the nearest two when it needs more.

**Tests.** `TestWhatAnAskerCrowdsOutVoidsNoLossOfOtherDates`.

**Third fix.** Past 32 incidents the marks covered losses that nobody had denied, and a marked incident could not be claimed at all. An article for which there is no room now goes whole to an archive on the shelf, and a claim takes those of its own dates. See [the journal](../what-a-policy-remembers.md).

**Tests.** `TestAnOldPolicyForgetsNoCorrectionAndOpposesNoOtherLoss`, `TestACorrectionThatIsCrowdedOutIsNotPaidOver`, `TestAClaimMissesNoArchivedArticleUpToItsDates` and `TestAnArchiveThatIsTooLongToSearchOpposesEveryReport`.

**Still open.** One claim reads at most 96 archived articles, and searches at most 1,024. Past either it is undetermined until a later report, since one of the rest may be a correction.
Those bounds are our choice, and no limit: a claim could read the rest in further rounds. `TestAFloodOfArticlesOnItsOwnDatesVoidsNoClaim` is expected to fail.
