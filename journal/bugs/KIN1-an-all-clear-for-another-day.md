# KIN1: an all-clear for another day voided a true closure

**Found by** a tester of the fixes to evidence.

**How it showed.** Sites reported a closure, and later that the port was open on another day. Somebody asked once. The holder's claim on the closure's own day was then undetermined:

1. if it came on the 14th day after the closure,
2. if the all-clear had since got a newer time of change, with the same words, or
3. if that question had named the closure's second day.

**Cause.** All are what [REDO1's fix](REDO1-an-all-clear-voids-a-closure.md) left. In the first, a named day's dates ended today by chance, and were taken for those of a question for the latest. That also let a claim be paid over a retraction that was read on that day.
In the others, the policy remembers votes and not words, and those are the votes of a retraction that has since gone behind a paywall.

**Fix.** An article whose text is unchanged is read for the report's own day, and compared with the report. The dates of the question that first read it no longer matter. See [the journal](../what-a-policy-remembers.md).

**Tests.** `TestADayAFortnightAgoIsStillANamedDay`, `TestAnAllClearThatIsOnlyRestampedVoidsNoClosure` and `TestAnAllClearForTheNextDayVoidsNoClosure`.

**What failed.** To believe every claim whose named dates hold the beginning. Both open cases were then paid, but a retraction no longer bound in two rows of `TestADenialBindsAnotherPromptOnItsDates`. Paying what is not owed is worse.
