# U5: what a follow-up cannot know

**Found by** an independent tester of retries and rulings together with moves. These are limits. In each row, validators see the same in both worlds.

| what they see | one world | the other | what happens |
|---|---|---|---|
| A ruling dates a strike four days before the one that the sites later report | It is misdated | There were two | A new claim is paid too, once (`TestAMisdatedRulingCostsOnlyItsOwnAward`) |
| A retry reads a conclusive page, and the template has no `incident` | It would have said so at the first asking | The facts have changed since | The page is believed, and the claim can still be ruled on (`TestAPayersRetryAtAChosenMomentLeavesTheRuling`) |
| A retry reads a bare day, in which the cover ended after the claim | The loss began before the claim | It began after the cover | It ends undetermined, and can be ruled on (`TestADayOnWhichCoverEndedIsLeftToTheAdjuster`) |
| Before an upgrade, one claim ended undetermined and a like one was paid, under `pays: every_time` | That was the same claim, asked again | It was another | It cannot be followed, like any question that the books do not keep (`TestWhoMayFollowWhat`) |

Other policies' claims from before an upgrade could be retried safely. That is not built: they are asked again, as they were before it.

No account is charged for the row that a question with no answer keeps for a year. Like the digests of appeals and amendments, those rows are bounded only by their asker's rations. That is a choice, and no limit:
charged to a payer's room, an outage could use up what it needs to move its policies.
