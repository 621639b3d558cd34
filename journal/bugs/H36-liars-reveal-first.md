# H36: liars who revealed first moved a beginning, with nobody away

**Found by** reading the rule for [H35](H35-split-bars-plant-an-article.md). The record does not say who read it.

**How it showed.** Reading the rule for [H35](H35-split-bars-plant-an-article.md) found it, and two tests seat it by hand. Among 400, the first 22 seats are honest and give one beginning.
Of a wide call beyond them, only 25 liars have revealed. The count passed with the liars' beginning. It also did so if liars held the bar of a split and gave two beginnings, whatever the contract's `risk`.

**Cause.** The wait for a beginning ended once enough seats differed from the commonest one, which was taken to show that the honest differ. But if the commonest is the liars', those seats are the honest, and all of one mind.

**Fix.** One rule takes the place of two. A beginning is firm when every other has been ruled out, by more seats giving something else than liars and slips could be (`Counter.SoFar`). The bars of a split no longer serve.

**Tests.** `TestACountTakesNoBeginningFromLiarsWhoRevealFirst`, `TestACountTakesNoBeginningOnASplitsBar`, and two planted faults. The lab's liars now try it, under the tactic `redate`.

**Cost.** Among 400, honest validators who divide evenly between two beginnings need at least 267 answers, where 208 seats could do.
