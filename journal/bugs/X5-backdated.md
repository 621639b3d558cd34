# X5: a request that was sent during a halt was dated before it

**How it showed.** A closure began 2 s into a partition. A cancellation that was sent 5 s later took effect before the closure, a policy that was bought then paid for it, and a claim that was sent then was refused as asked too early.

**Cause.** A block's time was that of the votes on the block before. So the first block after a halt bore the time at which the halt began, as did every request in it.

**Fix.** That of [ST-5](ST-5-wrong-clock.md): the proposer stamps a block after it has chosen the entries, and the voters hold the stamp against their own clocks.

**Tests.** `TestAnEntryThatIsOfferedDuringAHaltIsNotDatedBeforeIt` and `TestABlockIsVotedForOnlyIfItsStampIsNear`, in `internal/order`.

The three cases that first showed it, on four real validators, now pass as well.

**Cost.** See ST-5.

**Left.** A faulty proposer can date its block back by 2 s and the time that its round allows, but never before the last block. That time is a fraction of a second in a small network at ease, and grows with load and with each failed round.

`TestAFaultyProposerCannotDateAnEntryBeforeItWasSent`, in `internal/order`, shows this, and is expected to fail. No rule can end it: a block that is dated back by a second is, byte for byte and at every voter,
that of an honest proposer whose clock or link is a second slow. A time in the request would not help, since a cheater signs that itself. Only the bound can be moved, at the price of asking more of clocks.
