# M36: a holder that had erased its words lost its place in the line for good

**Found by** reading. The record does not say whose.

**How it showed.** By reading. A holder with no question open is never refused for the length of its line ([M10](M10-a-payer-shuts-out-its-claimants.md)). After it had erased a statement, its payer could keep it out by filling that line.

**Cause.** An erasure is charged to the holder's ration as a question is. That also counted it as an open question, which never ended.

**Fix.** Only a question is counted.

**Test.** `TestAHolderThatHasErasedItsWordsKeepsItsPlaceInTheLine`, in `internal/accounts`.

**Cost.** None.
