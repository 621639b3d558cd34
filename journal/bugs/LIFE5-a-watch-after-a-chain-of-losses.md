# LIFE5: a watch could miss a sum after a chain of losses across a renewal

**Fixed,** but for [LIFE7](LIFE7-repeated-claims-add-to-a-watch.md). Found by the rule `watch` of `TestHindsightInCrowds`, on new lives.

**How it showed.** The middle of three losses was reported first, so [they were one event](CASH12-a-middle-loss-joins-two-incidents.md), with parts under two periods. Claims by hand got 100 more than the watch.
The last two causes below were found with lives that all had such a renewal, and then with pages that give only days.

| cause | fix | test |
|---|---|---|
| A finding stayed due, though settling held back all that it would add. A watch looked only behind a finding that was not due | It also looks while it rests from one, at all but that beginning | `TestAWatchIsPaidInFullAfterAChainOfLossesAcrossARenewal`, `TestAWatchLooksPastACloseCallAndStillRests` |
| A later loss bore the renewal's deductible, which a claim on the first part would have taken off the last | The first part is asked again, if the last would then be owed more | the first of those |
| Beyond the reach of an event's first beginning, its anchor lends the terms. The watch knew only of the first | It weighs both | `TestAWatchSeeksALaterPartUnderTheTermsOfItsIncidentsAnchor` |
| A loss whose day lay across the end of an incident's hours was left open. It was the answer for its whole stretch, and hid every lesser loss for 30 days | Such days are stretches of their own | `TestALossThatIsLeftOpenHidesNoOtherFromAWatch` |

**Checked** on new seeds, each played without the fix and with it:

| lives | missed a sum, before | after | claims, before | after |
|---|---|---|---|---|
| 8,023 as the rule draws them | 0 | 0 | 559,872 | 559,373 |
| 4,636 with a renewal, and the first loss reported late | 7 | 0 | 306,946 | 305,222 |
| 1,500 of that kind, dated by days | 94 | 0 | 120,678 | 280,870 |

**Cost.** Where pages give only days, a watch opens over twice as many claims. They rest as before. Settling is unchanged, but a total can depend on the order of claims.
So 13 of those lives got less than before, of which 11 still got at least what claims in order do. Nine got more than the old watch and claims by hand together.

**Wrong guess.** That a whole tolerance around a finding's day could be left out of the look. That hid the next day's loss.
