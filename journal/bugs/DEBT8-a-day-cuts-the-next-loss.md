# DEBT8: a loss once known by its day cut the next one for good

Found by a tester of payments.

**How it showed.** Final answers put two losses 97 hours apart, but the second got only what it added to the first.

**Cause.** An event kept the span of its first claim for ever.

**What was tried.** A claim that gave a moment in that span, and accounted for all of the event's money, became its anchor. That paid this case in full.
But the claim may be on another loss within the span, and validators see the two alike. `TestWhatIsSettledInDoubtIsWhatIsOwed` then found one incident paid twice, so it was undone.

**Fix.** In [the ledger](../one-sum.md), the better date is one more loss, which is apart from the next. Nothing needs to know that it is the same one.

**Test.** `TestALossThatIsDatedBetterNoLongerCutsTheNext`.
