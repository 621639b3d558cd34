# E70: a follow-up that gave the hours and no beginning voided a clear claim

**Fixed.** See [how it ended](#how-it-ended).

**Found by** an independent tester of the clients and connectors.

**How it showed.** Under `port_reports`, two sites reported 53 hours, and a later piece said "The closure lasted 53 hours in all". The model rightly gave `null` for the beginning, and the claim ended undetermined because "the models' replies made no sense". So did a claim on a status board that gave its beginning to the second.

**Cause.** Only a field that the schema requires counted as unknown, and one under `only_if` is not required. And the reader dropped any lone time with seconds, as the clock of the visit.

**Fix.** A reply that lacks a field which its `only_if` calls for is half an answer, like any other. If a site has nothing else it stays unavailable, since silence would deny a claim that it bears out. A time that follows a label is kept, unless one of them has a word such as "updated".

**Tests.** `TestAFollowUpWithNoBeginningIsHalfAnAnswer` in `internal/judge/runner`, and three rows of `extractions` in `internal/web`.

**Cost, and what is left.** A running clock under a label that we do not know is kept, so such a page is read anew at each visit. A lone time to the second with no label above it is still taken for a clock, since nothing tells them apart, and to keep a clock makes every visit look like news. A claim that needs that time can end undetermined. `TestALoneTimeWithNoLabelIsKept` shows it.

## How it ended

A lone time is dropped only if the page shows that it is a clock: by a word such as "updated" or "ago", or by a fraction of a second. `TestALoneTimeWithNoLabelIsKept` passes. A page with a bare running clock is read anew at each visit.
