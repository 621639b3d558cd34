# H42: liars left a doubt that nothing called for, and valid claims ended undetermined

**Found by** an attack on the fix of [H6](H6-liars-move-a-beginning.md).

**How it showed.** In two ways, both from the fix that keeps [payments off a doubt](H6-liars-move-a-beginning.md#no-payment-rests-on-a-doubt). Neither needed a slip of a model in the claim that was lost.

- Among 16, five liars moved a beginning, and two honest validators were 10 s slower, or away for a minute. The nine could not be outvoted, so the count passed at once, one seat short of certainty.
  A claim at the edge of an incident's hours then ended undetermined, against promise 8. The doubt would also have stayed with a new incident for good.
- An incident was paid with no doubt, and claimed again when liars could leave one. From then on no claim at the edge of its hours could be settled, though those hours were certain. A payer may claim again as often as it likes.

**Cause.** A count waited only for seats that could outvote its beginning. And an incident kept one doubt, the largest of all its claims', for all of its bounds.

**Fix.** A count also waits while the missing could remove a doubt (`Counter.awaitCertainty`), until they are seen to withhold or the patience is over.
An incident keeps its anchor, first and last beginning as early and as late as each could be (`event.inherit`), so a later claim's doubt counts only where it could move one of them.

`verify` also took any dated question's word that it had ended in doubt, even a denial, which no doubt can touch. It now refuses that. Whether a doubt matters to an award still rests on the policy's other results, as what is paid does.

**Tests.** Two cases of `TestLiarsMoveABeginningWhileTheHonestRead`, one each of `TestNoPaymentRestsOnABeginningInDoubt` and `TestVerifyPassesRecordsThatBreakTheRules`, and a planted fault.
`TestWhatIsSettledInDoubtIsWhatIsOwed` was also run once on 1,500 histories, where it has 40.

**Cost.** An incident's format changes. More claims [wait for an outage](H38-liars-answer-before-the-honest.md): any on which some seats give another beginning within the tolerance, while the rest are too few to be sure without those who are away.
Among 16 that is two down, and five who differ or lie. Among 7 it is two down and one who differs.
Five beginnings with a third down were paid within a minute, and now when the patience ends. So that case of `TestBeginningsThatHonestlyDifferStopNoClaim` now asks only that all are paid, and its minute is in the marked test of H38.
We also built a wait for slow seats alone. It kept that minute, but an outage of two validators still cost the claim its answer.
