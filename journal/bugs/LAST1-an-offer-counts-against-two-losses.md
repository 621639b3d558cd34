# LAST1: one offered payment counted against two separate losses

Found by a tester of the fixes to holds and offers.

**How it showed.** A payer moved to its own site, and was paid 800 there for a loss that was dated only by its day. A true loss of 800 before that day, and another after the move, were too far apart to be one incident. Both were final as `already_paid`.

**Cause.** An offered event kept a copy of the money that it had lent to a true loss, so that the offer could not be paid again. The copy counted against every claim that joined the event.

**Fix.** The event keeps a loan, with its borrower's hours. That counts only against a claim that may have begun in those.

**A wrong guess.** To count the copy only against claims that are mere offers would not do. The second loss is one, since both editions share the day of a move.

**What was left** became [LEFT3](LEFT3-an-offer-covers-two-losses.md). [The ledger](../one-sum.md) has since replaced events and their loans, which ends both.

**Test.** `TestAnOfferCountsAgainstOneOfTwoLosses`.
