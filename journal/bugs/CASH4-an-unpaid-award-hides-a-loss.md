# CASH4: an award that was not paid hid an earlier loss from a watch

Found by a tester of payments.

**How it showed.** Two shocks were first seen together, with a cut of the limit or a renewal between them. The watch claimed only the second, which paid little or nothing.

**Cause.** What the event had had was worked out once, under the finding's terms, and held against the stretches under all terms.

**Fix.** It is worked out for each stretch's terms, and the real payment says whether a claim would bring anything. That costs one more run of `pay` where an award was not paid in full.

**Test.** `TestAWatchLooksBehindAnAwardThatWasNotPaid`. The rule `watch` of `TestHindsightInCrowds` then found that a standing answer which repeated the unpaid award hid the loss again. Such an answer is now passed over (`TestARepeatedAnswerHidesNothingFromAWatchWhileItStands`).
