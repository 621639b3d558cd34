# H37: a pause used up the readings of a story that was being corrected

**Found by** [an outside check](../outside-checks.md).

**How it showed.** In one [outside check](../outside-checks.md), a network of seven with two liars left 1,027 claims undetermined. Of those, 65 were faults that outlasted a short patience.
The other 962 were on stories that are corrected every 4 to 12 s, and ended as disagreements, 839 of them after two rounds of 12. In the last reading of every one, the story was corrected and honest seats differed.
The largest groups had readings of 10 to 40 s, in which some seats were paused or cut off, and read long after the others.

**Cause.** With two liars of seven, every honest seat is needed. A count got more than a second reading only if two thirds agreed on the award, which liars can prevent ([V5](V5-correction-not-read-again.md)).
And readings that were dropped for a silent seat used up the four that there are. So a fault cost the answer, and not only time.

**Fix.** A count that fails after its hearing had to wait for a seat, or for the log, is read again while rounds are left (`drawnOut`, in `steering/hearing.go`). The repeats have the stricter bars as before.

**Tests.** `TestAReadingThatAPauseDrewOutIsReadAgain`, in `internal/hall`, and a planted fault. We also simulated seven validators, of whom two lie and one is always paused, with a correction every 9 s.
On three seeds of about 3,200 claims, 169, 29 and 209 ended undetermined before the fix, and 12, 5 and 5 after it. The outside check was later [run again](../outside-checks.md#seeds-194695-and-718747-at-03404b7) on that network and seed. It left 66 of 34,693 undetermined, of which five were disagreements, each in an appeal.

**Cost.** Those runs took 1 to 10% more seats. A claim on which validators really differ can take all 12 rounds if seats are late in each, which liars can arrange.

## The same in an appeal

**How it showed.** An appeal had only three rounds, and pauses could spoil them all. Three outside checks lost ten claims in that way, most of them among seven validators with two liars. Each ended within minutes, as a disagreement.

**Fix.** An appeal may have the rounds that the earlier stages did not need, as [a fresh draw](N17-changes-strand-an-appeal.md) already could. It takes them only within its patience, and only if the pages are moving,
or a fault drew out a reading that found something new (`hasRound`). While the pages move, its last few are spread over its patience, as a first answer's are. So pauses that stop cost only time.
A reason now also says if some seats answered over 10 s after others.

Each further reading has a thousandth of its stage's share of the `risk`. The sixth appeal can have 23 of them, which adds 2.3% to a share of 1/64, and the shares leave more than that unused.

**Tests.** `TestAnAppealOutlastsPausesInAllItsReadings`, with 3 and 12 readings spoiled, and with liars who vote or withhold. `TestAnAppealWhosePausesNeverEndWaitsItsWholePatience` ends as a fault.
`TestAnAppealThatFindsNothingNewBorrowsNoMore` has a planted fault, and `TestAppealsThatBorrowRoundsKeepToTheRisk` adds the risk up. The real networks were not run again.

**Cost.** The promise of three rounds for each appeal gives way here too. Nothing foretells a pause, so any three readings can be spoiled, and both promises cannot hold. `max_rounds` is the same.
An appeal on a story that never settles holds up its contract for its whole patience. A network that is [too small for its `risk`](H11-risk-spent-again.md) has its published risk in each of these readings.

**Left.** Rounds are bounded, so a story that is corrected during every one of them, to the end of the patience, has no answer. Nor has one that is changed back before each reading, so that the seats divide in the same way each time.
That cannot be told from validators who really differ.
