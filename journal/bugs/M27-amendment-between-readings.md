# M27: an amendment between honest readings of a beginning voids a claim

**Fixed.** A span across a change of limit or period is paid the least. See [how it ended](#how-it-ended).

**Found by** someone whom the record does not name.

**How it showed.** Half of the validators put a closure's beginning an hour after the others, which is within the tolerance, and the policy was amended in between.
On either reading 1,000 was due. The claim was undetermined, and so would the next have been.

**Cause.** Answers were counted together only under the same version of the terms.

**What failed.** Answers with one award were first made equivalent, whatever their terms. An appeal that corrected a beginning across a raised limit then
upheld the old answer, which was paid 1,000 where 100 was due. That was undone.

**Fix.** A first hearing that does not pass is counted again, with those who give the same award under other terms. It passes only if the answer's own terms have `Ladders.Backing` seats, which
liars and slips reach only with the contract's risk. So the terms are an honest reading's. Appeals are counted as before, and that many seats bear an answer out.

**Tests.** `TestHonestBeginningsOnBothSidesOfAnAmendmentArePaid`, and `TestABeginningThatIsCorrectedAcrossAnAmendmentGetsItsOwnLimit`, which guards against what failed.

**Cost.** Such a claim is heard by nearly everyone. If too many are away for either side to have the seats, it waits for them, where it used to end at once.

**Still open, and no rule can close it.** At the default risk, the seats needed are 176 of 400, 74 of 150, 54 of 100 and 10 of 16. What is left is the logs in which neither side has that many.

A final result names one version of the terms, and its proof binds that. Those terms also give the limit that it counts against, and judge the incident's later parts. So a rule must take a side even where both would pay
the same today, and the wrong side is a wrong answer for good. It cannot be kept as a [doubt](H6-liars-move-a-beginning.md#no-payment-rests-on-a-doubt), as a beginning within its tolerance is. Whichever side it takes, liars could be on it:

- **In a small network,** 8 of 16 are also five liars and three slips, with every other honest seat on the other side. That happens 1.5% of the time at the assumed error rate, and the votes look just the same.
  `TestAnAmendmentBetweenHonestBeginningsVoidsAClaim` is expected to fail.
- **At any size, with a third lying or away,** the honest give each side a third of the seats. Among 200, 67 against 67 with 66 missing are also 66 liars and a slip against 67, with 66 honest seats away.
  Liars who deny the claim and date it do give away more than that, and a rule could use it. But they need not: they can always pretend to be away. `TestLiarsStopAClaimWhoseBeginningsStraddleAnAmendment` is expected to fail.

We ran the count without that bar. The first of those tests then passes, and `TestLiarsDoNotChooseTheTermsOfAClaim` fails: liars have 1,000 paid where the honest seats' terms allow 100.
That is now a planted fault. An undetermined claim can be made again, so the bar stays. Where the two terms give different awards, the claim is a close call like any other.

## How it ended

Under [one count](../one-count.md), seats need not agree on the version of the terms. The result names that of its span's start, and is settled if every version in the span gives one award, period and limit:
`TestAnAmendmentBetweenHonestBeginningsVoidsNoClaim` and `TestLiarsStopNoClaimWhoseBeginningsStraddleAnAmendment`.

Across a change of limit, the two worlds above are owed 100 and 1,000. Since [OLD14](OLD14-limit-change-voids.md) the claim gets 100: `TestASpanAcrossAChangeOfLimitIsPaidWhatBothLeave`.
