# TWIN1: a payer voided an accepted claim by winning an appeal against itself

A tester of payments found it. The payer offered a move to its own sites, asked on the same loss there, edited its pages, appealed and won. The holder's claim was reviewed, its reports had gone, and it was paid nothing.

**Cause.** A verdict had no edition, and silence upheld nothing in any review.

**Fix.** Silence counts against a twin only if the verdict was reached under its own edition, or by its own sites under the same template and prompt. Any other review is a plain appeal, which still reads a true correction. Each edition keeps its own eight verdicts, so one's cannot blur another's.

**Tests.** `TestSilenceUpholdsATwinThatNothingWasReadAgainst` and `TestSilenceUpholdsNoTwinWhoseOwnSourcesCorrectedIt`.

**What failed.** To go by the edition alone paid a twin over its own sites' correction, once a move had added or dropped a site.

**Rejected.** To go by the sites, and not the edition. A payer's template can make a retraction of what the true sites say.

**Empty claims.** A twin with another template or prompt was paid if its pages fell silent before its review, and sixteen empty claims put that off for a whole window. Reviews now go along the whole docket from the block of the verdict, 256 positions a block: `TestEmptyClaimsPutOffNoReview`.

**The limit.** Such a twin is still paid if its pages are silent when its review reads them, or if it has no review left. In one world the sites corrected themselves. In the other they never did, and the payer's prompt made a retraction of what they said. Every vote is the same in both: `TestATwinThatNothingTiesToAVerdictIsPaidOnSilence`. The payer can appeal it too.
