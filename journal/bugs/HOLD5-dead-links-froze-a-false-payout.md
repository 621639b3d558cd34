# HOLD5: a claimant's dead links froze a false payout

**Found by** a tester of the fixes of hearings.

**Cause.** HEAR1's fix let no try return to the old award while a link was unread, for fear of pages that had gone. With one payout there are only two awards.

**Fix.** It may, if every site that spoke in the kept count still speaks. The stand-in seats of `TestAHoldDoesNotKeepAnotherAppealWaiting` reported the old figure again, which real seats that are given the correction's address do not. They now do as those.

**Test.** `TestALinkThatNeverLoadsHidesNoOtherThatDoes`.

**Cost.** None.
