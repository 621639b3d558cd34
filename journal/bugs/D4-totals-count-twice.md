# D4: totals and the CSV counted a payout twice

**Found by** an independent review of the API and the SDKs.

**How it showed.** With over 5,000 questions open, an independent review found 10 totals of 40 wrong on four honest validators.

**Cause.** A question that ended between a page's look at the hall and its look at the archive was shown as final in its place among the open, and again among the ended.
The walk remembered only those that it had shown as open. Totals that went on by a cursor lost even that memory.

**Fix.** A question that a page found open is left as it was found, so a result has only one place in a list, and the walk remembers all that it may meet again.
Totals give a cursor only once they have passed every question that was open when they began, so the cursor needs no memory.

**Tests.** `TestTotalsCountAPayoutOnce` and `TestTotalsThatGoOnByACursorCountAPayoutOnce`. The review's script on four real validators now finds 0 totals of 40 wrong.

**Cost.** One request for totals goes through all the open questions, however long that takes. What it remembers counts against the bytes of [D3](D3-stalled-readers.md).

**Left.** On a contract's own list, by position, a pending question that is accepted while the reader is among the pending can still be missed, as API.md says.
