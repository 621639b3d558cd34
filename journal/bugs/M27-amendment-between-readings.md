# M27: an amendment between honest readings of a beginning voids a claim

**This is open.**

**How it shows.** Half of the validators put a closure's beginning an hour after the others, which is within the tolerance, and the policy was amended in between.
On either reading 1,000 is due. The claim is undetermined, and so would the next be.

**Cause.** Answers are equivalent only under the same version of the terms.

**What was tried.** Answers with one award were counted together, whatever their terms. The claim was then paid. But an appeal that corrected a beginning across a raised limit
upheld the old answer, which was paid 1,000 where 100 was due. That is worse, and was undone. Nor would it have stopped an owner, who can as well change the payout by 1.
A rule that gives the claimant the lesser of the two rulings might do, and was not built.

**Tests.** `TestAnAmendmentBetweenHonestBeginningsVoidsAClaim`, which is expected to fail, and `TestABeginningThatIsCorrectedAcrossAnAmendmentGetsItsOwnLimit`, which guards against what was tried.
