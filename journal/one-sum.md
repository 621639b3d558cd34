# One sum for each policy

**A policy keeps the losses that validators have found, and one pure function says what it owes for all of them. A claim is paid that, less what the policy has paid.**
That function, `rules/ledger`, replaced the books' accounting of incidents, offers, portions and deductibles. [POLICIES.md](../docs/POLICIES.md#what-a-policy-pays) has the rule, and [another page](watches-and-the-ledger.md) has what it meant for watches.

## The problem

The books decided which incident a claim belonged to, and booked money to that incident. Later facts often showed that the grouping was wrong. A payment is final, so its money then had to be moved between incidents, limits and deductibles.

We sorted 68 past bugs of payment by their roots, which are model-labelled. Thirty came from money that was booked to incidents: 14 from offers, 10 from tallies and deductibles, 3 from the first claim as an incident's anchor, and 3 from a day as its anchor.
Each fix bred new bugs. [CASH12](bugs/CASH12-a-middle-loss-joins-two-incidents.md), [DEBT8](bugs/DEBT8-a-day-cuts-the-next-loss.md) and [LEFT3](bugs/LEFT3-an-offer-covers-two-losses.md) still paid wrong sums, and the local cures that were tried for the first two paid twice.

## The hours clause had to change

"Owed less paid" is independent of the order of claims only if what is owed never falls when a loss is added. The old clause fails that. Under 72 hours, losses of 1, 8 and 8 at hours 50, 110 and 130 came to 16. Add a loss of 1 at hour 0, and they came to 9.
So no code could keep that clause, keep payments final, and pay the same in every order. A model tried five definitions, on 1,000,000 random cases each.

| an incident is | owed fell as a loss was added | one loss was paid twice, after a correction of up to 12 hours |
|---|---|---|
| the hours from the first loss, as before | 1,656 | 32,056 |
| all until a quiet gap | 61,742 | 0 |
| a fixed slot of the calendar | 0 | 86,410 |
| a window that the holder places, as in the London clause LPO 98A | 0 | 48,667 |
| **nothing: count the best losses that are more than the hours apart** | **0** | **0** |

The last is a maximum over choices, and a new loss only adds choices. So a payer's invented loss cannot lower the total, and an offered edition needs no accounting of its own.

It has a price. In 3,000,000 made-up sequences of earthquakes, a policy with tiers was paid less in 0.43%, and never more. The money fell by 0.36%. Flat payouts never differed.

## Choices in building it

**Versions are the policy's revisions.** The model divided a version at each move, or a loss after a `keep` lent itself the old edition's terms. But that shifts the numbers of booked versions, which entries refer to. Instead, a finding carries a test of which times its edition judges.

**Storms lie on the shelf by their ends.** A storm is a run of entries with no gap of more than the hours. Storms do not overlap, so one look finds all that are near a span, however wide it is. The sums by version stay in the policy, at about 35 bytes for the usual one.

**One hearing rules on a later part under both sets of terms.** There were three ways.

| way | why not, or why |
|---|---|
| Have seats agree under both | A payer divides them with new terms, and voids the claim: [M20](bugs/M20-terms-that-void-a-claim.md). The planted fault "new terms divide a later part" is this way, and fails M20's test |
| Have the network ask twice | One loss has two results and two windows, and the first says `already_paid` of money that is still to come. Not built |
| **Agree under the earlier terms, and take the greatest award that a sure bar reach under each later version** | Chosen. It reuses the count's wait for a beginning. A payer can make everyone be called, and no more |

The same count settles the award under each version in a span. Before, those came from the leader's own figures, which a liar may choose within the tolerance.

**The note on a doubt errs toward doubt.** To try every moment of a span would take a pass over the storm for each. Instead, the ledger takes what the loss could add at best, beyond the entries that are surely within its hours, and compares that with what it did add.
For a lone loss that is exact, and a property test holds it to that. A month that is claimed twice has the note the second time, since it may hold two losses.

**Work is bounded by refusing the owner.** A claim takes time in proportion to its storm, and across a renewal it can take the square of that. Each step is charged. No final finding may be left out, so the owner's open questions count toward the bound of 2,048 entries before they are acknowledged. One vague loss can join every storm, so all the entries count too ([ONESUM1](bugs/ONESUM1-a-vague-loss-joins-every-storm.md)).
Claimants and watches are never refused. So a payer with an accomplice among its `askers` can still make a ledger dear, at the accomplice's cost, as can a holder at 20 questions an hour. Its claims are then [worked out in turns](sums-in-turns.md).

| the policy has | one claim, in memory |
|---|---|
| anything, and the claim is awarded nothing | the ledger is not opened |
| 10, or 10,000, separate losses | 2.7 or 2.0 µs |
| 10,000 losses under 256 versions | 84 µs |
| one storm of 100, or 10,000 | 19 µs or 1.8 ms |
| 1,000 losses built against a renewal | 1.0 ms; the model took 3.1 ms |

Those are from one run of `BenchmarkClaim` in `rules/ledger`, on a busy machine.

**A surplus at an upgrade comes off its period's limit,** once the first later loss has forgiven it. Lowering every limit of the period by the surplus could lower what earlier losses are owed, so no limit falls below what the period owes already.

## What failed, and wrong guesses

- To convert the stored incidents at an upgrade, in place of replaying the results, carried a wrong sum in 17 of 1,000 crowded lives. To replay the results twice overpaid in 19 of 2,000.
- The model had met no span over 50 hours. With weeks, months and years, a new property found that it took the least award of a version that had been replaced before its time, and so had never applied.
- A claim may be paid for a loss of another period, which its own period's state could not hold. That ended it undetermined. A state that fails now stays as it was, and the loss is paid.
- At first every claim took three more allocations, even one that was awarded nothing, since closures kept its ask and its terms. The budget of a question caught that.
- The note first counted a claim's own earlier entry as a sure loss. So a claim in doubt, made again, said `already_paid`.
- We expected no change ever to lower what a loss is owed. A span that runs on past its loss cannot be told from a loss that began after the change, so a change can. The hindsight tests allow that only for such a span, and only with the note. That is a limit.

## What was run

| what | result |
|---|---|
| The ledger's 14 properties, against an oracle that tries every choice of incidents, with spans from a moment to a year, and undated ones | None broke, in 10,000 cases each |
| The hindsight rules that need no watch, on 2,000 new lives each, both plain and crowded | None broke |
| The same rules with vague spans, on 600 new lives each | None broke. A run on 2,000 was cut off by the time limit of `go test`. A rule on watches did break with such spans, which was [LIFE8](bugs/LIFE8-a-vague-loss-hides-a-lesser-one.md) |
| All the rules, with the stricter `limits` and `invented`, on 1,000 new lives each, and on 300 with vague spans | Only `repeat` broke, once, by a fault of its own: see the end of this page |
| `limits`, with a fault planted that carries a deductible over a renewal | 14 of 200 lives broke it |
| The 39 scripts of earlier bugs of payment, on real processes | 34 pass. PAY2 and PAY11 ask for totals that were changed on purpose, and PAY14 for a template that is now refused. [LEAD21](bugs/LEAD21-an-early-claim-outlives-a-lowered-payout.md) and [OLD10](bugs/OLD10-one-reading-passed-three-counts.md) show what they did before, which their pages call limits |
| `consortium`, once, in simulated time | All 251,791 that were owed were paid, the last after 76 s, where the limit is 90 |
| `consortium` again at 5dc833b5, in simulated time, on three seeds | All that were owed were paid, the last after 85.7, 80.6 and 74.5 s |
| All the hindsight rules at 5dc833b5, on 1,000 new lives each and then on 3,000. Those named `watch` try a quarter as many | One life broke `invented`, with vague spans, by a fault of that rule. It compared a claim at hour 251 with one at hour 252, and a span that was still running met an amendment between them. The rule now claims at one moment in each play |

## Tests whose totals changed

Unless a row says otherwise, the hours are 72, times are hours, and a loss is written as award@hour. A day with no zone spans 50 hours. The totals are model-labelled.

| test, by its present name | story | was | is |
|---|---|---|---|
| **`accounts`** | | | |
| `TestAnIncidentPaysOnce` | 200@24, then 100@96, 100 just after that, and 100@102. Before, the second and third were at 95.5 and 96.5 | 300, with the last paid | 300, with the third paid |
| `TestALaterPartMayWearDownTheRenewalsDeductible` | A deductible of 400 in each period, and a renewal at 110. 300@100, 400 or 800@120, 1,000@500. It no longer asks that each period's state is the same in every order | 600 or 1,000 | 1,000 or 1,400 |
| `TestALaterPartBearsARenewalsDeductibleWithItsOtherLosses` | A deductible of 400, and of 1,000 from a renewal at 110. 300@100, 400@120, 500@400, 2,000@700 | 1,500 | 1,900 |
| `TestAnAggregateDeductibleIsBorneOnce` | A deductible of 400, and a limit of 1 from 310. 1,000@600 is claimed first, then 1,000@320, 2,000@330 and 2,000@300 | 1,601 | 1,600 |
| `TestAnOfferCountsAgainstOneOfTwoLosses` | 800 on a day that spans −14 to 36, 800@−60, 800@20 | 800 | 1,600 |
| `TestOneOfferedPaymentDeniesOneLossAtMost` | 2,100 on the day of 170, 2,000@190, 2,000 on the day of 242, 2,000@290 | 4,000, then 4,100 on repeats | 4,100 at once |
| `TestAnOfferLeavesAChainOfLossesItsTotal` | 400@430, 800@460, 900@520 | 1,700 | 1,300 |
| the same | 300@190, 900@220, 800@280, and 400 on the day of 281 | 1,700 | 1,100 |
| `TestTheCoverLeftIsWhatOneMoreLossIsPaid` | A limit of 2,000 in each period, and a renewal at 120. 400@100, 1,000@150, 2,000@200 are paid 2,400. The sum is the renewal's `cover_left` | 0 | 600 |
| **`hall`** | | | |
| `TestALossThatMayBePartOfAnotherIsPaidOnceWhenMoreIsKnown` | 5,000@0, and 10,000 on a day that spans 46 to 96. Then 10,000@62 and 5,000@110 | 15,000 | 10,000 |
| the same | then 10,000@−40 | 10,000 | 20,000 |
| the same | then 1,000@90 and 10,000@62 | 11,000 | 10,000 |
| `TestAnEarlyClaimIsNotPaidByTermsThatHaveEndedSince` | A loss is known by a day on which the payout fell from 1,000 to 100, by an amendment or with a `keep` | 0, undetermined | 100, with the note |
| `TestALaterPartIsPaidByTheRenewalIfTheEarlierLimitIsSpent` | A limit of 10,000 in each period, and a renewal at 730. 10,000 at each of 750, 719 and 100. A further 10,000@1000 leaves 20,000, as before | 10,000 | 20,000 |
| `TestALaterPartGetsTheBetterOfAKeptEditionAndItsOwn` | 1,000@719, then a `keep` and a raise. A loss at 760 is worth 10,000 by the old terms, and 90,000 by its own | 10,000 | 90,000 |
| `TestALaterPartHasItsOwnTermsIfTheyPayMore` | 1,000@24, and a raise at 48. A loss at 72 is worth 4,000 by the old terms, and 36,000 by its own. This was the case "raised" of another test | 4,000 | 36,000 |
| `TestALaterPartGetsTheLeastOfTheTermsThatItsIncidentMayHave` | The same, but the first loss is known only by the day of the raise | 4,000 | 36,000 |
| `TestAClosureThatIsRedatedOutOfAnIncidentKeepsWhatItHad` | 1,000@0, then 4,000 at 71, 82 and 93 | 5,000, complete at 93 | 5,000, complete at 82 |
| `TestAnOfferBetweenTwoLossesJoinsNeither` | 1,000@150, 5,000@100, 2,000@200 | 6,000, then 7,000 on repeats | 7,000 at once |
| `TestAnOfferAtTheEdgeOfTheHoursJoinsNoLosses` | 1,000@100, then 5,000@171 and 5,000@173 under an offer | 5,000, then 6,000 | 6,000 at once |
| `TestALaterPartBearsARenewalsDeductibleAfterAnOffer` | A deductible of 3,000 in each period, and a renewal at 730. 10,000 at each of 741, 740, 720 and 1000 | 14,000 | 17,000 |
| `TestALoweredLimitTakesNothingFromAnEarlierIncident` | A limit of 10,000 falls to 5,000 on day 10. Losses of 4,000 on days 1, 5, 20 and 25, claimed in two orders | 9,000 and 10,000 | 8,000 |
| `TestLaterTermsThatFillTheStateVoidNoEarlierClaim` | A limit falls to 1 on day 10. A huge loss on day 20 is claimed first, then 4,000 on each of days 1 and 5 | 8,001 | 8,000 |
| `TestAVagueBeginningIsNotPaidTwice` | 1,000 in a month, then 1,000 on its second day and 1,000 on its 27th | 1,000 | 2,000 |
| `TestClaimsBehindAFindingDelayNoNewIncident` | The hours are 168. 1,000@1, 50,000@100, 50,000@199 | 100,000 | 51,000 |
| `TestArrearsThatMayBeEitherIncidentsArePaidOnce` | A limit falls to 100 at −24. Rules 2 awarded 1,000@−20 and 1,000@200, paid 100, and left arrears of 500. The sum is what 1,000@−30 is then paid | 0, undetermined | 400 |

Other tests changed in what they ask, and in no total.

- Those that expected the cause `beginning_in_doubt` expect a final result with that note. In `TestOneSiteOfTwoCannotHaveAnIncidentPaidTwice`, the doubt now ends once the first loss is dated exactly.
- `TestWhatIsSettledInDoubtIsWhatIsOwed` compared each settled payment, and left claims in doubt out of both policies. Those now count, so it asks that the vaguer policy is never ahead, and is behind only after a note.
- `TestARestoredHallSettlesAlikeAfterAnAmendmentThatKeepsTheParams` needs a state whose failure ends a claim. That no longer happens to a loss in a ledger, so its template pays every time.
- `TestTheTenThousandthIncidentPaysOnce` measures the policy's growth from its thousandth incident, since the ledger's sums are part of it.
- The hindsight rules have lost their waivers for chains, for close calls at the edge of the hours, for rounding and for doubts in `order`, which now asks for equal totals unless a span was still running or an edition was replaced. `same_terms` asked that later changes never matter. It now asks that they never pay less than a cancellation would, and that a cancellation takes nothing.
  `limits` at first held the total only to the sum of the periods' highest limits. It now tries every choice of a life's true losses, by the rules of POLICIES.md, and asks for exactly that sum. A vague date may give less, and an invented loss more. `invented` now allows no exception for what a payer claims, and takes lives with a deductible or a `keep` too. Neither found a new bug.
  `repeat` took the losses' true order for the order of claims. A vague loss may be a later part of one that truly came after it, and the rule says to claim it again. One life in 300 broke it so. It now claims such a loss again first. `shares` expects a move of the share behind an aggregate deductible to be refused.
- `scripts/check-long` had never run the hindsight tests. It picks tests by the function that calls `known.Long`, and that was their helper. Each test now calls it. The rules named `watch` try a quarter as many lives, since they took most of the time.
