# X5: a request that was sent during a halt was dated before it

**How it showed.** A closure began 2 s into a partition. A cancellation that was sent 5 s later took effect before the closure, a policy that was bought then paid for it, and a claim that was sent then was refused as asked too early.

**Cause.** A block's time was that of the votes on the block before. So the first block after a halt bore the time at which the halt began, as did every request in it.

**Fix.** That of [ST-5](ST-5-wrong-clock.md): the proposer stamps a block after it has chosen the entries, and the voters hold the stamp against their own clocks.

**Tests.** `TestAnEntryThatIsOfferedDuringAHaltIsNotDatedBeforeIt` and `TestABlockIsVotedForOnlyIfItsStampIsNear`, in `internal/order`.

The three cases that first showed it, on four real validators, now pass as well.

**Cost.** See ST-5.

**Left.** A faulty proposer can date its block back by 2 s and the time that its round allows, but never before the last block. That time is a fraction of a second in a small network at ease, and grows with load and with each failed round.

`TestAFaultyProposerCannotDateAnEntryBeforeItWasSent`, in `internal/order`, shows this, and is expected to fail.

**No voter can refuse such a block.** One that is dated back by a second is, byte for byte and at every voter, that of an honest proposer whose clock or link is a second slow. To refuse it is to refuse that one, and only moves the bound.
Nor can voters go by when they first saw an entry, or by a time in it: a cheater signs its own request, and hands it to the faulty proposer alone.

**The date could come from elsewhere, at a price.** The precommits that decide a block are made after its entries, and bear their voters' clocks. Their median lies between two honest clocks, so with it no liar could date
an entry earlier than the slowest honest clock. But nodes hold different commits of a block, and agree on one only in the next. Every block would have to wait for the next before it is applied, which is up to a second in an idle network,
and delays each step of a hearing. Liars and one wrong clock can also choose that median ([ST-5](ST-5-wrong-clock.md)), so it would have to be held near the stamp. That was not built.

**No rule removes all of it.** A run in which the honest clocks are a second slow, and a request is sent at noon, looks the same to every node as one in which they are right, and it was sent a second before.
So a date is never surer than the clocks, which may be 2 s off.
