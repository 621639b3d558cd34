# H10: an answer that no honest seat agreed with led by its text

**How it showed.** Liars refused the first text, and voted only for that of a liar whose number was far out. Its whole answer was accepted, though no honest seat of the committee agreed with the number.

**Cause.** Whoever's text passed took the lead. A vote on texts does not look at numbers. The tests' stage did look at them, which hid this.

**Fix.** The count's leader stays. A wording supplies its text and nothing else (`Round.Taken`). The stage now votes on texts as a judge does.

Appeals made the same mistake: an answer was upheld if it was equivalent to the middle one, which liars could put between it and the honest seats. It must now be equivalent to a bar itself.

**Tests.** `TestAnAnswerThatFewHonestSeatsAgreeWithLeadsByItsText`, `TestACountTakesOnlyItsTextFromAWording`, `TestACountAroundAnAnswerInBetweenUpholdsNothing`, and two planted faults. The kernel's oracle no longer allows twice the tolerance after a wording.

**Cost.** An appeal on a number that has drifted by about its tolerance is now won, with the same award, where it was lost.

## An award that weighs a text against a number

There the text that passes may change the ruling on the leader's numbers. The first fix then took the author's whole answer. So a lying leader and a lying author
could still choose the number, and the incident's beginning. The text now goes into the best supported answer that it fits, with the beginning that most seats share.
`TestACountTakesOnlyItsTextFromAWordingThatChangesTheRuling` shows it. That answer has at least the support of any honest one with that text and beginning, but is not held against a bar of its own.

**Left.** If the text that passed fits no honest answer, its author's whole answer is still taken. One liar then chooses the number and the beginning, within their tolerances, though the award is the one that was counted.
`TestACountTakesNoBeginningFromATextThatFitsNoHonestAnswer` is marked as expected to fail. No fix was tried.
