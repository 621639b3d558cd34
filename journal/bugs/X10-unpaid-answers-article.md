# X10: an appeal did not wait for the article of an answer that paid nothing

**Found by** [an outside check](../outside-checks.md).

**How it showed.** In the outside check, at 19 validators, five seats found a closure of 31 hours, which paid nothing. The articles were corrected to 55 hours and left their feeds. They were down
when the claimant appealed, and stayed down. The appeal passed over them, and "too early" became final, where the question should have ended undetermined (row `P7.denied`).

**Cause.** An appeal waits to the end only for an article that more seats named than could be liars ([E4](E4-links-down.md)). Only a count that paid or overturned climbed until that was known.
Five seats of 19 could all be liars.

**Fix.** Every count that passes a new answer climbs until its articles are known (`certificate/articles.go`).

**Tests.** `TestAnAppealWaitsForTheArticleOfAnAnswerThatPaysNothing`, in `internal/hall`.

**Cost.** Under a template with `articles`, an answer that rests on them and pays nothing took 5 seats. With no liars it now takes 7 among 19 validators, 22 among 100 and 24 among 400, each of which reads the pages.
A watch's checks do not climb, and nor does an answer for which no seat names an article.

**Left.** The forecast of `tallyhall contract try` still counts 5 seats for such an answer, and so is too low for a template with `articles`.
