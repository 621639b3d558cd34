# KIN1: an all-clear for another day still voids a true closure

**Found by** a tester of the fixes to evidence. Two of its three cases are open.

**How it showed.** Sites reported a closure, and later that the port was open on another day. Somebody asked once. The holder's claim on the closure's own day was then undetermined:

1. if it came on the 14th day after the closure,
2. if the all-clear had since got a newer time of change, with the same words, or
3. if that question had named the closure's second day.

**Cause.** All are what [REDO1's fix](REDO1-an-all-clear-voids-a-closure.md) left. In the first, a named day's dates ended today by chance, and were taken for those of a question for the latest. That also let a claim be paid over a retraction that was read on that day.
In the others, the policy remembers votes and not words, and those are the votes of a retraction that has since gone behind a paywall.

**Fix, of the first.** Dates are those of the latest only if they would end otherwise when asked a day later. That costs one more evaluation of `until`, where it gives today.

**Tests.** `TestADayAFortnightAgoIsStillANamedDay`. These are expected to fail: `TestAnAllClearThatIsOnlyRestampedVoidsNoClosure` and `TestAnAllClearForTheNextDayVoidsNoClosure`.

**What failed.** To believe every claim whose named dates hold the beginning. Both open cases were then paid, but a retraction no longer bound in two rows of `TestADenialBindsAnotherPromptOnItsDates`. Paying what is not owed is worse.

**Not tried.** To remember a digest of the article's own text, and take it for changed only if that differs. Votes would have to carry it, and it could count only where seats agree on it. It would not mend the third case, since a claimant could still name a day that an unchanged retraction does not cover.
