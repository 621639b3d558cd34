# H43: one application could stall the log with counts that sift

**Found by** someone whom the record does not name.

**How it showed.** An application's own site gives each seat an answer that no other's text fits. No liar is needed. With a cheap award, one such count among 400 was priced at 1.3 s, and took 0.5 s on a busy machine.
Among 40, all 38 such questions of an application were counted in one block, though its ration had room for only a few.

**Cause.** [Sifting](H39-decoy-numbers.md) is charged afterward, and a question whose application is in debt is set aside. But the first question on a hearing never was, and was then not charged either. Each of these has a hearing to itself.

**Fix.** The first is set aside too, if its count needs more than the free siftings (`Counter.Sifts`). Finding that out takes one more, and is done once for each state of the hearing.

**Tests.** `TestSiftingIsHeldToItsRation`, and a planted fault. At most four of those 38 were then counted in a block, and all ended.

**Cost.** A claim that liars surround with more than two kinds of decoy waits while its application is in debt for counts. One count can still be priced at 4 s, and is made up to three times in the block that gives it up.
