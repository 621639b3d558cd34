# EVID8: the old edition's watch closed a policy that pays once, with the lesser sum

**Found by** a tester of evidence.

**How it showed.** A policy was offered a feed that said 7.1, in place of one that was stuck at 6.1. Whichever watch checked first closed it, so a third of such policies got 100 of 1,000.

**Cause.** The [old edition's watch](MEM3-a-watch-reads-one-edition.md) valued its own finding under the offer, and never looked at what the offer's sources had found.

**Fix.** It waits until each edition that has since been offered has had an answer, and claims only if none of their findings is worth more.

**Test.** `TestTheWatchOfAnOlderEditionUsesUpNoGreaterOffer`.

**Cost.** That claim comes up to two turns of the schedule later. If the offered sources are failing, it [waits longer](REDO2-an-old-watch-waits-for-a-dead-feed.md).
