# H10: an answer that no honest seat agreed with led by its text

**Found by** an independent review of the kernel.

**How it showed.** Liars refused the first text, and voted only for that of a liar whose number was far out. Its whole answer was accepted, though no honest seat of the committee agreed with the number.

**Cause.** Whoever's text passed took the lead. A vote on texts does not look at numbers. The tests' stage did look at them, which hid this.

**Fix.** The count's leader stays. A wording supplies its text and nothing else (`Round.Taken`). The stage now votes on texts as a judge does.

Appeals made the same mistake: an answer was upheld if it was equivalent to the middle one, which liars could put between it and the honest seats. It must now be equivalent to a bar itself.

**Tests.** `TestAnAnswerThatFewHonestSeatsAgreeWithLeadsByItsText`, `TestACountTakesOnlyItsTextFromAWording`, `TestACountAroundAnAnswerInBetweenUpholdsNothing`, and two planted faults. The kernel's oracle no longer allows twice the tolerance after a wording.

**Cost.** An appeal on a number that has drifted by about its tolerance is now won, with the same award, where it was lost.

## An award that weighs a text against a number

There the text that passes may change the ruling on the leader's numbers. The first fix then took the author's whole answer, and the second the best supported answer that the text fitted.
If it fitted no honest answer, one liar still chose the number and the incident's beginning. Both were exceptions to the rule that a text brings nothing, and both are gone.

**Fix.** A seat agrees with an answer only if that answer keeps its ruling when it is given the seat's own text (`Counter.equivalent`). So a bar of texts fit the leader's numbers, and
only texts that fit are offered (`Round.NextOffer`). What passes always goes into the leader's answer.

**Tests.** `TestACountTakesNoBeginningFromATextThatFitsNoHonestAnswer`, `TestACountClimbsPastANumberThatFitsNoHonestText`, and two planted faults.
`TestACountTakesOnlyItsTextFromAWordingThatChangesTheRuling` had a liar lead with a number that the true text does not fit. It now asserts that this seat does not lead, and the same answer as before.

**Cost.** Where the award reads text, a count rules on each different answer up to about sixteen more times, and its application is charged for that. Trying every text with every answer would take too long,
so the search for the best supported answer went by numbers alone. Liars could mislead it: see [H39](H39-decoy-numbers.md).
