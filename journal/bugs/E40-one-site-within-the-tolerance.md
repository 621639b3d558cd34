# E40: one site of three decided a payout, by being off within the tolerance

**Found by** an independent tester of the core.

**How it showed.** Under `port_closure`, two sites said that a closure began ten hours after the cover ended, and one said an hour before. Seven of ten claims were paid,
and all ten if the third site was slow or down. With 46, 46 and 44.2 hours against a threshold of 45.1, as many were denied. Both appeals went the same way. No validator lied.

**Cause.** A seat took two sites within the tolerance as settled, and voted the lower number, and one site's time. A threshold can lie between any two values, and a seat does not see it.

**Fix.** Each number and each time is the median of what the sites say, field by field (`rule.middle`). A site that is beyond the tolerance counts as the nearest of those within it, so 44.2, 46 and 49 give 46.
A value is settled only if the sites that have not been heard could not move it at all. That also holds for bounds and for `combine`.

**Tests.** `TestOneSiteOfThreeDecidesNothingWithinTheTolerance`, `TestWeighing`, and the judge's story `pace`. The last two pinned the bug with "53 and 54, and one unread".

**Cost.** Where the first sites differ at all, a seat waits for another, and a thrifty one pays for that reading: a watch on the saved pages of `port_closure` takes 2.7 calls a seat, where it took 2. If that site stays down for the whole patience, the claim is undetermined, though it may be far from any threshold.
Real sites often differ a little on a time, so this will be common while one of three is down. Sites that give the same values cost nothing more.
It holds in an appeal too, so an accepted payout can be lost, at a moment that the payer chooses: sites say 55, 56 and 55 against a threshold of 48, the last goes down, the payer appeals, and the claim ends undetermined and unpaid. It was paid before this fix.

**An even tie.** If all are heard and divide evenly, as two do, there is no middle. The lower number was taken, so one site could make an award pay that falls as its number rises.
A number that the award reads is now given as bounds: 44.2 and 46 give `{"at_least": 44.2, "at_most": 46}`. A policy gets what all of that would give it, and `across_threshold` if its threshold lies between.
The test is `TestAnEvenTieOnANumberPaysNothingOnOneSitesWord`. It costs three things. Such a result has bounds where it had a number, which the lab's checker and grader had to learn to read. Among an even number of sites, the last is waited for if it could make a tie.
And the [limits on trying bounds](../../docs/CONTRACTS.md#bounds) apply.

**What the fix broke.** An independent tester of the fix found two wrong answers that it caused, and one that got past it. All three are mended.

- A site that backed nothing counted in each field's median apart. So it could pick one honest site's beginning and the other's end, and make 49 hours of two reports of 47. It now counts as the nearest backer's whole report (`Template.sideOf`),
  and ties in several fields go to one site. The test is `TestASiteThatBacksNothingCannotMixTwoOthersValues`.
- Choices and texts under a `predicate` were put in order by their bytes, so the middle of low, medium and high was low. The answer is now the value that most sites give, or else the one that most back: `TestChoicesAreNotWeighedByTheirSpelling`.
- A bound had no say between two numbers, so 47.5, 49 and "over 48" were denied on a threshold of 48. They now give `{"over": 48, "at_most": 49}`, if the award reads the number: `TestABoundHasItsSayInATie`.

A second tester found three more that those mends and the bounds had caused, and gave the cures.

- Nearness was summed over the fields, so a stale page that said 55 counted for 70.2 against 69, by its date, and a claim was paid. A site now counts for a backer only if that is nearest in every field: `TestASiteThatIsFarOffBreaksNoTieByItsDate`.
- A tied number followed the site with the earlier time, so the higher of two losses was paid. And two tied numbers gave two ranges, which were tried at a corner that no site gave.
  Bounds are now voted only if the award reads one such number, and any other is the lower: `TestATieOnNumbersThatCannotBeBoundsGoesToTheLower`.

**What failed.** Bounds were also tried for the cost: a seat voted every median that a site which is down could leave. But bounds that straddle a threshold are an answer, with an award of 0, and not a wait.
So 44.2 and 46, with a second 46 unheard, got nothing where 900 was due, and `TestOneSiteOfThreeDecidesNothingWithinTheTolerance` failed. It was undone. A count would have to hold back such votes for some of a hearing's questions and not for others, and times would still wait.

For times, a tie was made "the sources conflict". That passed the test below. But two sites that put a beginning an hour apart, days inside the cover and under a tolerance of 12 hours, then voided the claim. That is a commoner wrong answer than the one it mends, so it was undone.

**Left.** On a tie the earlier time is taken: `TestOneSiteOfTwoDecidesNothingWithinTheTolerance`, which is expected to fail. So is the lower of two durations, of two values under a `predicate`, and of two numbers that only `settle` or `too_early_if` reads, or that the award reads beside another.
A seat cannot mend that alone. Its vote serves policies with any cover, which may begin or end between the two times, so either is one site's word for some policy.
A vote would have to carry both, and the count and the ledger of incidents would have to rule on each. That was not built.

Where a ruling turns on two fields together, one site of three can still decide. Two sites say 47 hours, from hour 0 and from hour 2, and a third says from hour 0 to hour 49. It is within the tolerance of both, and has the median of each field:
`TestOneSiteWithinTheToleranceCannotMixTwoOthersValues`, which is expected to fail. And if two honest sites are beyond the tolerance of each other, a third that backs one of them may be nearer to the other, and be taken whole.
The same three reports can have any one of them for the odd ruling, depending on the policy, so this too needs a vote that carries each site's report.
