# H55: a question that was too early ended undetermined

**Found by** an independent tester of the core.

**How it showed.** A question before `not_before` is too early, whatever the sites say. But if its figure was still moving, it ended as "the validators disagreed", and so did one that `too_early_if` held for.
If its source was down, it waited its whole patience and ended undetermined. No money was lost.

**Cause.** No seat knew of `not_before`, so each waited for the pages. And a count compared the seats' figures, though they all came to the same answer.

**Fix.** Before `not_before`, a seat votes "too early" at once, and fetches nothing. That side of the moment was already part of a hearing's subject, so no later question shares such a hearing.
In a count, reports that come to "too early" agree, whatever their figures.

**Tests.** `TestAMovingFigureIsTooEarlyAndNoDisagreement` and `TestASeatNeedsNoSiteBeforeTheEarliestMoment`.

**Cost.** The record of a question before `not_before` no longer shows what the sites said, and its result lacks the note `too_early`, as when nothing is reported. `tallyhall contract try` still reads the sites.
