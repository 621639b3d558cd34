# DEBT8: a loss once known by its day cut the next one for good

Found by a tester of payments.

**How it showed.** Final answers put two losses 97 hours apart, but the second got only what it added to the first.

**Cause.** An event kept the span of its first claim for ever.

**Fix.** A claim that gives a moment in that span, and whose award accounts for all that the event has had, becomes its anchor. Its hours must hold all that was settled there. An event that holds offers, or money at the edge of its hours, keeps its span.

**Test.** `TestALossThatIsDatedBetterNoLongerCutsTheNext`.
