# H37: a pause used up the readings of a story that was being corrected

**How it showed.** In one [outside check](../outside-checks.md), a network of seven with two liars left 1,027 claims undetermined. Of those, 65 were faults that outlasted a short patience.
The other 962 were on stories that are corrected every 4 to 12 s, and ended as disagreements, 839 of them after two rounds of 12. In the last reading of every one, the story was corrected and honest seats differed.
The largest groups had readings of 10 to 40 s, in which some seats were paused or cut off, and read long after the others.

**Cause.** With two liars of seven, every honest seat is needed. A count got more than a second reading only if two thirds agreed on the award, which liars can prevent ([V5](V5-correction-not-read-again.md)).
And readings that were dropped for a silent seat used up the four that there are. So a fault cost the answer, and not only time.

**Fix.** A count that fails after its hearing had to wait for a seat, or for the log, is read again while rounds are left (`drawnOut`, in `steering/hearing.go`). The repeats have the stricter bars as before.

**Tests.** `TestAReadingThatAPauseDrewOutIsReadAgain`, in `internal/hall`, and a planted fault. We also simulated seven validators, of whom two lie and one is always paused, with a correction every 9 s.
On three seeds of about 3,200 claims, 169, 29 and 209 ended undetermined before the fix, and 12, 5 and 5 after it. The outside check was later [run again](../outside-checks.md#seeds-194695-and-718747-at-03404b7) on that network and seed. It left 66 of 34,693 undetermined, of which five were disagreements, each in an appeal.

**Cost.** Those runs took 1 to 10% more seats. A claim on which validators really differ can take all 12 rounds if seats are late in each, which liars can arrange.

**Left.** Rounds are bounded, so a story that is corrected during every one of them still ends as a disagreement. An appeal has only three, and three outside checks lost ten claims in that way, most of them among seven validators with two liars.
`TestAnAppealOutlastsPausesInAllItsReadings` shows it, and is expected to fail. Nothing foretells the next pause, so any bounded number of readings can be spoiled.
We tried lending an appeal the rounds that its first answer did not need. The check of its record then refused the fourth reading, since three is a rule and a promise, and we left that as it is.
