# M27: an amendment between honest readings of a beginning voids a claim

**This is fixed for a network of 150 validators or more in which nearly all answer truly. It is open for a smaller one, and against a lying third.**

**How it showed.** Half of the validators put a closure's beginning an hour after the others, which is within the tolerance, and the policy was amended in between.
On either reading 1,000 was due. The claim was undetermined, and so would the next have been.

**Cause.** Answers were counted together only under the same version of the terms.

**What failed.** Answers with one award were first made equivalent, whatever their terms. An appeal that corrected a beginning across a raised limit then
upheld the old answer, which was paid 1,000 where 100 was due. That was undone.

**Fix.** A first hearing that does not pass is counted again, with those who give the same award under other terms. It passes only if the answer's own terms have `Ladders.Backing` seats, which
liars and slips reach only with the contract's risk. So the terms are an honest reading's. Appeals are counted as before, and that many seats bear an answer out.

**Tests.** `TestHonestBeginningsOnBothSidesOfAnAmendmentArePaid`, and `TestABeginningThatIsCorrectedAcrossAnAmendmentGetsItsOwnLimit`, which guards against what failed.

**Cost.** Such a claim is heard by nearly everyone. If too many are away for either side to have the seats, it waits for them, where it used to end at once.

**Still open.** At the default risk, the seats needed are 176 of 400, 74 of 150, 54 of 100 and 10 of 16. So a small network cannot pass an even division:
`TestAnAmendmentBetweenHonestBeginningsVoidsAClaim`, on 16, is expected to fail. A lower bar would trade this for a wrong payment. Eight of 16 are also five liars and three slips, which
happens 1.5% of the time at the assumed error rate, and the votes then look just the same. Whichever side were taken, liars could be on it. They would choose the limit, and the terms of the incident's later parts.
Nor does size help against a lying third. The honest then give each side only a third of the seats, so liars stop the claim by voting against it or staying silent.
`TestLiarsStopAClaimWhoseBeginningsStraddleAnAmendment`, on 200, is expected to fail.
Where the two terms give different awards, the claim is a close call like any other.
