# E40: one site of three decided a payout, by being off within the tolerance

**Fixed.** See [how it ended](#how-it-ended).

**Found by** an independent tester of the core.

**How it showed.** Under `port_closure`, two sites said that a closure began ten hours after the cover ended, and one said an hour before. Seven of ten claims were paid,
and all ten if the third site was slow or down. With 46, 46 and 44.2 hours against a threshold of 45.1, as many were denied. Both appeals went the same way. No validator lied.

**Cause.** A seat took two sites within the tolerance as settled, and voted the lower number, and one site's time. A threshold can lie between any two values, and a seat does not see it.

**Fix.** Each number and each time is the median of what the sites say, field by field (`rule.middle`). A site that is beyond the tolerance counts as the nearest of those within it, so 44.2, 46 and 49 give 46.
A value is settled only if the sites that have not been heard could not move it at all. That also holds for bounds and for `combine`.

**Tests.** `TestOneSiteOfThreeDecidesNothingWithinTheTolerance`, `TestWeighing`, and the judge's story `pace`. The last two pinned the bug with "53 and 54, and one unread".

**Cost.** Where the first sites differ at all, a seat waits for another, and a thrifty one pays for that reading: a watch on the saved pages of `port_closure` takes 2.7 calls a seat, where it took 2. If that site stayed down for the whole patience, the claim was undetermined, though it might be far from any threshold. That is [mended below](#a-vote-carries-each-sites-report).
Real sites often differ a little on a time, so that was common while one of three is down. Sites that give the same values cost nothing more.
It held in an appeal too, so an accepted payout could be lost, at a moment that the payer chose: sites said 55, 56 and 55 against a threshold of 48, the last went down, the payer appealed, and the claim ended undetermined and unpaid.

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

## A vote carries each site's report

Three faults were left. On a tie the earlier time or the lower duration was taken. One site of three could have the median of each of two fields, and so make 49 hours of two reports of 47. And a site that stayed down voided clear claims.
A seat can mend none of them, since its vote serves policies with any cover and thresholds.

**Fix.** If its sites differ in anything that a ruling reads, a seat's vote has their reports beside its middle (`Case.Vote`). Each count rules on them for its own policy, and makes one plain answer of the vote (`Case.Choose`).
All the rest of the count sees only that answer, and a result holds only that. A liar gains no answer for which it could not have voted outright.

- The middle stands unless most sites would be awarded otherwise. The answer is then one site's report, whole. A tie gets the lesser award, and the sources conflict if that is nothing and the other is something.
  Sites on both sides of a bracket do not outvote the middle, or no bracket of a market would pay.
- A tie on the beginning becomes a [doubt](H6-liars-move-a-beginning.md#no-payment-rests-on-a-doubt), so one site cannot have an incident paid twice. It is recorded or dropped only on a sure bar, so liars can neither plant nor hide one.
- In the last minute of the patience, a seat does without a site that is down and could only tip a middle. That vote counts for a policy only if most of all the sites have one ruling on it.
  Any other question on the hearing is read again, by seats that wait for the site, so it keeps its own patience and its true reason. An appeal has one question, so its seats just go on waiting if that needs the site (`Matter.Takes`).

**Tests.** `TestOneSiteOfTwoDecidesNothingWithinTheTolerance` and `TestOneSiteWithinTheToleranceCannotMixTwoOthersValues` are no longer marked. Beside them are `TestOneSiteOfThreeDecidesNoRulingOnTwoFields`, `TestAnEvenTieIsRuledOnForEachPolicy`,
`TestOneBracketPaysThoughMostSitesAreOutsideIt` and `TestAVoteDoesWithoutASiteOnlyIfThatCouldChangeNothing`. The judge has `TestASeatDoesWithoutASiteOnlyOnceItHasWaited`, and the hall has five in `sites_test.go`.
On four real nodes, the payer's appeal with 55, 56 and a site that is down is now paid, three times of three.

**Cost.** A vote has a new form, which is longer by about ten bytes a site, and only where sites differ. A claim that can do without a site still waits for most of its patience, since the site would leave no doubt about the beginning.
A first answer that cannot takes one more round. A claim at the edge of the hours of an incident whose beginning was tied ends undetermined, each time that it is made. Among an odd number of sites, the last is also waited for if two fields differ and no report is most sites', unless it is down.
Choosing from one vote is priced at 1 ms at most. The application pays for that, but not for as many of the costliest votes as liars could have sent (`Case.ChoosingWork`).

**What that broke.** An independent tester of it found these, on four real nodes.

- One vote stopped every node, and again at each restart. Sites dated a beginning to the first second of 1970 and an hour before, with a third down, and any liar could send the same. `Template.Beginnings` looked for an undated report only at the earliest,
  and so indexed outside its list. The tests are `TestBeginningsAround1970AreHarmless` and `TestAHostileSpreadIsHarmless`, which rules on 80,000 votes that are well formed and make no sense.
- With 71, 72 and 75 degrees no bracket paid: "70 to 71" was told 72, and "72 to 73" was told 71. The far site counted against the middle, but was not seen to lie on its other side. `Case.inBracket` now looks at every report: `TestOneBracketPaysThoughASiteIsFarOutsideIt`.
- Four sites of five said 54, 55, 55 and 56, one with a beginning an hour later, and the fifth was down. A graded claim ended undetermined, in an appeal too, though the fifth could change nothing.
  A site that is down is again waited for only if it could move a middle (`Case.WeighDespite`): `TestASiteThatIsDownAndCouldMoveNoMiddleIsNotWaitedFor`.
  Such a site counts as giving the middle (`Case.VoteAhead`). So does one that is not yet read, or the first four could tie and conflict: `TestThoseHeardFirstDoNotOutvoteAMiddleByATie`.

`TestReportsNeverOutvoteATrueMedian` holds the count against the plain middle on random sets of up to seven sites, under flat, graded, tiered and bracket awards. Where the middle is worth what the true median is, they never differ.
On four real nodes, the tester's nine markets now each pay one bracket, all 36 claims on five sites are paid, and the dates around 1970 stop no node.
Of 600 random claims, 552 were paid as before votes carried reports, 33 more and 15 less. In each of those 15, half of the sites or more would have paid less, and none that was final is now undetermined.

**Liars could stall the log with it.** The same tester found that the work on liars' reports, for which nobody is charged, had no bound either. Two liars of seven voted a middle with a long text and 16 reports,
and 6,000 claims shared the hearing. Unrelated writes then took 7.6 and 9.3 s, against 0.8 s beside a plain lie.

- The middle's text was joined to every report. Now that is done only if an expression reads it, and otherwise only the chosen report gets it. Joins are priced by their length: `TestALongTextIsJoinedOnlyWhereItIsReadAndPriced`.
- A block does about 2 s of such unpaid work, by its prices, and sets the rest of a hearing's questions aside for the next (`Kernel.Ration`). That includes the second count, after texts have been weighed.
  The wait is not charged for and uses up no patience, for up to 12 hours. The test is `TestAttackFillingVotesWithReports`.

On seven real nodes the same case now has a slowest write of 1.6 s, against 1.2 s beside a plain lie, in one run of each on a busy machine. The costliest votes that were found take this long to rule on, for one question:

| vote with 16 reports | takes | priced at | 133 of them take | a plain vote takes |
|---|---|---|---|---|
| a long text that nothing reads (`outage_cause`) | 7 µs, where it took 430 | 270 µs | 1 ms | 0.2 µs |
| bounds (`port_closure`) | 90 µs | 1 ms | 12 ms | 3 µs |
| a long text that the award reads | 790 µs | 1.3 ms | 105 ms | 5 µs |

In one hall of 400 with 133 liars and 1,000 claims on a hearing, the slowest block took 0.2 s, against 0.6 s with plain lies, and all had ended after 31 blocks against 22.
With long texts that nothing reads it took 0.7 s against 2.9 s, and 94 blocks against 33. No claim was void, though the patience was only 40 blocks.

**Left.**

- Liars' reports still delay claims that share a hearing. With 133 of the costliest votes, a block counts about a dozen. Like policies could share their rulings, but nothing yet says when two are alike: `TestLiarsReportsDelayNoClaim`, which is expected to fail.
  The first question on each hearing is never set aside for this, so a block with many hearings can do more than its share.
- A tie that matters only in a later state of the policy still goes to the lower or the earlier: see [below](#what-only-settle-reads).
- Reports are compared by the award under their own terms. A tie that matters only as a later part of an incident under earlier terms goes to the middle. So does a ruling on two fields of which one is a bracket, and a vote that would cost over 1 ms or not fit in 2,000 bytes.
- Among five sites or more, those that are up can settle each field's middle and still tie on a ruling that turns on two. If the rest are down, the middle is taken: `TestATieOnTwoFieldsIsNotPaidWhileASiteIsDown`, which is expected to fail.
  To wait for them is what voided the clear claims above.
- A watch's check has no policy, so its finding is the middle. If that pays nothing and most sites would, no claim is opened.
  If it pays more than most sites would, each claim falls short of it and another is opened, after a rest that grows about fourfold each time. Nothing is paid wrongly: `TestAWatchOpensNoClaimsThatMostSitesWouldDeny`, which is expected to fail.
- If an award rises with a number, as one by the hour does, the site that is down does change it. Such a claim still ends undetermined, and so does one whose `settle` reads what the sites differ on.
  A first hearing that has already been read again does not do without a site either.

An independent tester of these mends found nothing, in 600 random cases on four real nodes and four runs with two liars of seven. No run was shown to reach the limit on a block's work on reports, which all applications share.

**Undecided questions kept others aside.** That tester saw this by reading, and it was real, with no liar. Each look began at the front of a hearing, so questions that stayed undecided used up the block's limit every time.
A claim behind 3,000 of them, whose own count had passed, waited for their whole patience. And each return from the shelf excused those that were aside their whole wait so far, so they outlived their patience.

Now those that have gone longest without a turn come first (`Hearing.byTurn`), under an application's own ration too. Time on the shelf is not excused. The test is `TestUndecidedClaimsKeepNoneBehindThemAside`.
It costs a height in each open question's saved state, so the data now has format 4. A turn still comes only with a look, so on a parked hearing it may wait for the next try.

## What only settle reads

No ruling shows what `settle.pay` makes of an answer. Under `pay: award - answer.salvage`, two sites that said 900 and 1100 gave 900, and 200 too much was paid on one site's word.

**Fix.** A vote also carries the reports if they differ in a field that `settle.pay` reads. Once the award has had its turn, a count holds the answer against them in the same way, by what a new policy would be paid (`Case.byPayment`).
So a tie gets the lesser payment, on a number or a time. No shipped example has such a field, and nothing changes for a template without one.

**Tests.** `TestOneSiteOfTwoDecidesNothingThatOnlySettleReads` is no longer marked. Beside it are `TestAPolicyIsPaidWhatMostSitesWouldPayIt`, `TestATieOnATimeThatOnlySettleReadsPaysTheLesser` and `TestComparingPaymentsIsPriced`.
On four real nodes, four ties of 53 and 55 hours were each paid 3940 before the fix, and 3900 after it. Two of them were appealed, one after a site had gone silent. Three sites gave their median both times.

**Cost.** Such a template's votes are longer where sites differ, and choosing from one is priced at about twice as much. It is not done if that would be over 1 ms. If one site of two would have a new policy paid nothing, the sources conflict,
though this policy may be past that point, as when it has borne its deductible. The last site is waited for in more cases, since one more field counts.

It could put one site's figure in the place of bounds, and so use up a sole payment. That is mended: see [M56](M56-cannot-tell-closed-a-market.md#ties-that-were-not-bounds).

**Left.** A count cannot know the state that the policy will have when the answer is final. So it misses a tie that a new policy would not feel, such as one on a value that only `settle.state` reads:
`TestOneSiteOfTwoDecidesNothingThatOnlyALaterStateShows`, which is expected to fail. To call every such tie a conflict would void claims on which both sites are far from any threshold, or both over the limit.
To mend it, a result would have to hold both reports until it is settled. That was not built.

## How it ended

Each site's report is ruled on, and the middle award is paid. `settle` reads no number. A watch keeps its finding's votes, and rules on them for each policy: `TestAWatchOpensNoClaimsThatMostSitesWouldDeny`.

**The delay.** Each claim on a shared hearing ruled on every vote apart, so liars who filled their votes with reports delayed thousands of claims by a few blocks.
Claims under like terms now share their rulings (`Counter.Borrow`), for up to 16 kinds of terms on a hearing: `TestLiarsReportsDelayNoClaim` and `TestNoClaimBorrowsARulingUnderOtherTerms`.

**Under unlike terms** each claim must rule apart. Remembering a vote's event would have saved only half of that, so it was not built. Instead such votes are not ruled on at all.
A commitment is as long as its vote, so on a hearing that 64 questions share, steering leaves one unopened that is over three times as long as most, and calls other seats. It is a silent seat, so no bar changes, and `verify` needs no new rule.
The tests are `TestLiarsReportsDelayNoClaimWithTermsOfItsOwn` and `TestLongVotesAreLeftUnopenedOnlyWhereManyWouldRuleOnThem`.

That costs as many seats as plain lies do. Long votes are still ruled on if the count needs them, or if they were opened before the crowd came. The block's limit then spreads the claims, with no loss of patience: `TestAttackFillingVotesWithReports`.
