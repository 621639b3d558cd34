# OWE11: an incident that began on the day of a move did not keep its terms

Found by a tester of payments.

**How it showed.** A closure began just after a move from dead sites. The cover ran out, and its longer second part was `outside_cover`.

**Cause.** The fix of [OLD13](OLD13-cancel-on-the-day.md) has both editions share that day. So the new one's beginning counted as merely offered, and lent no terms.

**Fix.** Such a beginning lends its terms where they would pay more, within their limit.

**Test.** `TestAnIncidentThatBeginsJustAfterAMoveKeepsItsTerms`. `TestAnOfferLendsNoTermsWhoseLimitIsSpent` guards against [SUM3](SUM3-own-feed-uses-up-a-loss.md).
