# TWIN5: a revised aftershock voided the payout on the main shock

A tester of payments found it. Claims on a 7.1 and on its aftershock were accepted, and the 7.1 rolled off the feed. The agency moved the aftershock by one second, and the payer appealed that claim. The 7.1 was reviewed, and ended in a conflict.

**Cause.** All of an incident's parts are twins, and [silence upheld nothing](SEAT4-empty-claims-put-off-a-review.md) in any review, though nothing had been read against this part.

**Fix.** That holds only for a twin whose beginning is within the tolerance of the one that fell, or of the one that took its place. The others are reviewed as in a plain appeal. A review's request shows its kind, so records keep their form.

**Test.** `TestSilenceUpholdsATwinThatNothingWasReadAgainst`.

**The limit.** A report that was claimed under two dates is [known by its ids, subject or articles](TWIN9-a-correction-gives-a-twins-beginning.md). If it shares none, and has gone when its review reads, it is paid. A row with no id that is redated has the bytes of an aftershock whose shock has rolled off, and that shock is owed: `TestATwinThatNothingTiesToAVerdictIsPaidOnSilence`. So the payer should appeal a claim of each date.

**Not changed.** Answers with no beginning are all taken for one report, as a bounty's are. Their args cannot tell them apart, since a claimant [chooses those](SEAT5-a-review-reads-no-page-that-won.md).
