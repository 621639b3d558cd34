# X18: a link that only some seats could read made a disagreement

**Fixed, but for a link that stays so for the whole hold.**

**Found by** [the outside check](../outside-checks.md), which broke `P7.undetermined` once on seed 295110, among seven validators.

**How it showed.** A payer appealed with links to a correction. On a starved machine, the fetches of three seats timed out, so they voted for the old answer and said that they lacked the links. Four read the correction, and five were needed.
The second reading went the same way. The claim ended "the validators disagreed" after 23 s of a patience of 30 minutes. Nothing was paid.

**Cause.** Only a count that passes is [held for a link](E4-links-down.md). One that the link divided was taken for any other split, which gets two readings.

**The first fix** spread such an appeal's rounds over its patience. After that the claim still ended undetermined, where a link that nobody can read is waited for three days.

**Fix.** A count that a link has divided is now kept and held like one that passed (`Counter.Dividing`). It uses no round or patience, shows its link, and gives way to the next appeal. Steering's rules for it are gone.
One seat's timeout must not hold a true disagreement for three days, so two tries in a row whose readers disagree end the hold.

**Tests.** In `internal/hall`: `TestALinkThatLoadsForOnlySomeSeatsOutlastsThePatience`, `TestALinkThatLoadsForOnlySomeSeatsIsWaitedFor`, `TestAnAppealThatALinkDividesShowsItAndGivesWay` and `TestADisagreementIsNotHeldForALinkThatHasLoaded`.

**Cost.** Liars who say that they lack a link can have an appeal held that is only narrowly split. A question's saved state has one more field.

**What is left.** If the link loads for only those seats throughout the hold, the claim ends undetermined, and its reason names the link (`TestALinkThatNeverLoadsForSomeSeatsIsNoDisagreement`).
In one world, four honest seats of seven have read a correction. In the other, the page corrects nothing, two of the four lie, and two have misread it. The log is the same in both, and they need different answers.
Falling back on the old answer would pay what most seats had seen corrected. Where enough seats bear a sure answer out, it does stand, as after any hold.
