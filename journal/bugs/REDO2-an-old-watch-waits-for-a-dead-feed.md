# REDO2: an old edition's watch waited for ever for an offered feed that was down

**Found by** a tester of the fixes to evidence.

**How it showed.** A policy that pays once was offered a feed that was down, gone or in another form. The old feed reported a shock from before the move, and the watch never claimed.

**Cause.** Since [EVID8](EVID8-an-old-watch-uses-up-an-offer.md) it waited for an answer from the offered sources, with no bound.

**Fix.** If their checks are failing, it waits for four of their turns, or an hour if that is less.

**Test.** `TestTheWatchOfAnOlderEditionUsesUpNoGreaterOffer`, "it stays down".

**Cost.** An offered feed that comes back after that, with a greater figure, finds the policy closed. Until then it looks like one that never will.
