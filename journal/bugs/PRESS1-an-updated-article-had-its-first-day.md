# PRESS1: an updated article was dated by its first day

A tester of the way from a page to a vote found it. A preview of 29 June was rewritten on 2 July to say "this morning", and a June market paid.

**Cause.** The prompt's note named only the earliest publication.

**Fix.** The note also names the last change that the page or its own list states, and says that a relative day may count from either. A page that a second list dates later gets a new prompt, so the order of the lists does not matter.

**Test.** `TestTheModelIsToldAPagesTimesAsTheyWereWritten`.

**Cost, and what is left.** About 60 more tokens for a page that states a change. A page that was only touched may get a vaguer date. No real model has been tried with this note.
