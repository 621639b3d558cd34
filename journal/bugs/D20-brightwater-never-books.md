# D20: with one lying node, Brightwater never booked a payout

**Found by** an independent review of the API and the SDKs.

**How it showed.** A claim's result lay behind the books' cursor. A node said `pending` beside the true receipt, so the claim stayed open, no later run mended it, and `pay` never ended.

**Cause.** Brightwater dropped the proved results that it had no claim for, such as a sweep's or a holder's, and relied on one node's reply to get one back.

**Fix.** It books every result of its stream, and nothing by any other way. A claim that is entered after its result is not opened.

**Tests.** `TestBrightwaterBooksEveryClaimThatItFiled`. `TestApplications` now also kills it again and again while one node of four inflates, withholds and repeats results, turns them back to pending, and refuses rows that were taken.

The old parts of that test share one application, so each now finds the others' results in its books, and looks only at its own policies. The late claim used to be booked when it was filed; it must now be in the books exactly once.

**Cost.** Books made by the old version lack the results that it dropped. Start new ones.
