# HOLD8: liars could void an answer that was held for an invented link

**Found by** a developer, in attacking the fix of [LAST2](LAST2-a-second-link-hides-a-correction.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| Among 100, quick liars said that they waited for the sites | The try ended once enough seats waited for anything, and most of those were liars | It goes on until more wait for the same thing than could be liars | `TestLiarsWhoWaitForASiteVoidNoHeldAnswer` |
| A second link loaded, and said nothing. A liar and one slip then gave another award, in one try | That try refuted the kept count, and no later one could pass while a link was down | A later try that hears the same sites and articles, and goes back, undoes it | `TestLiarsAndASlipInOneTryVoidNoHeldAnswer` |

**Cost.** Liars can make a try call more seats.
