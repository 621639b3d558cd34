# ONESUM1: one vague loss took a ledger past its bound

**Fixed. Found by** an independent test of the ledger, as a payer.

**How it showed.** An owner entered 20,000 separate losses, and a run of 300 across a renewal. No run was near the bound of 2,048. One more loss, dated only within some years, joined them all. That claim was priced at 0.93 s, as every later one would be, and the price grew with the number of separate losses, which had no bound.

**Cause.** The bound counted the runs as they stood. A claim on the joined run goes through every entry once for each choice that the renewal leaves open.

**Fix.** The account counts all its entries. The owner is also refused once that count, times 16 more than the entries of the runs across a change of terms, reaches 2^20.

**Test.** `TestAnOwnerCannotMakeItsLedgerTooDearWithOneVagueLoss`.
