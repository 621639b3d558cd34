# V5: a correction between two calls ended a valid claim after one round

**Found by** an independent review of overload.

**How it showed.** The first seats read the old pages and the rest the new. Both paid, and the claim ended "the validators disagreed" with eleven rounds unused. On `scenarios/extra/corrections.yaml`, which corrects a story every 4 s, 15% of the clear claims in the worst class ended so among 40 simulated validators.

**Cause.** A draw read again only if most seats saw their own sites out of step. And a split could not be read again at all.

**Fix.** A count that would split or fall short is read again once. If two thirds agree on the award, it is read up to four times. Answers that scatter are not read again, or a hostile site could multiply its cost. The repeats have the same stricter bars as before. A reading that a fault drew out [has more](H37-a-pause-uses-up-the-readings.md).

**What failed.** We first looked for a shift in the answers, by seat and by time of commitment. That left 2.4% to 4.7% among 40, and 1.4% among 400. Most of what remained showed no such shift.

**Tests.** `TestACorrectionBetweenTwoCallsIsReadAgain` and `TestAStoryThatIsCorrectedIsReadAgain`. On the scenario, no clear claim ended undetermined among 40 on eight seeds. Among 400 it was 0.04% of the worst class on one seed, before the rule for scattered answers was added, and [none on two seeds](../counting-afresh.md) since.

**Cost.** A true disagreement is heard at least twice. On `peak` among 100, seats went from 15.1 a question to 16.3. The stories of splits and of withholding end as before, some rounds later, and `withholding.txt` runs 20 s longer to show that.
