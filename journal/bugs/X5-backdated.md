# X5: a request that was sent during a halt was dated before it

**Found by** an independent check of the promises from outside.

**How it showed.** A closure began 2 s into a partition. A cancellation that was sent 5 s later took effect before the closure, a policy that was bought then paid for it, and a claim that was sent then was refused as asked too early.

**Cause.** A block's time was that of the votes on the block before. So the first block after a halt bore the time at which the halt began, as did every request in it.

**Fix.** That of [ST-5](ST-5-wrong-clock.md): the proposer stamps a block after it has chosen the entries, and the voters hold the stamp against their own clocks.

**Tests.** `TestAnEntryThatIsOfferedDuringAHaltIsNotDatedBeforeIt` and `TestABlockIsVotedForOnlyIfItsStampIsNear`, in `internal/order`.

The three cases that first showed it, on four real validators, now pass as well.

**Cost.** See ST-5.

## A faulty proposer

A faulty proposer could still date its block back by 2 s and the time that its round allows, and with it a request that an accomplice had handed to it alone.
No voter can refuse that block: it is, byte for byte, that of an honest proposer whose clock or link is slow.

**Fix.** A block's requests wait for the next block, and bear its date (`replica/lobby.go`). No validator votes for a block that is dated before the last was decided: by the median of that commit,
or by its own clock if that is earlier (`order/timing_stamp.go`). Either is a time that some honest clock showed when the request was already in a block. Votes do not wait, so a hearing is as quick as before.
Nor do appeals, since a window must not close on one that is in the log. An appeal's date can still be early, and nothing turns on it.

**Tests.** `TestARequestIsDatedByTheBlockAfterItsOwn` in `internal/node/replica`, and `TestAFaultyProposerCannotDateAnEntryBeforeItWasSent` in `internal/order`.
The second used to ask that the backdated block be refused. It now lets that block pass, and asks it of the block that dates its entries. The replica's older tests give their requests a block more.

**Cost.** Every request but an appeal is acknowledged a block later. A block with entries is followed at once by another, even an empty one. Checkpoints hold the waiting requests, so their format has changed.
The simulator does not wait, and the published figures of speed are from before this.

**A bug of that fix.** `TestClocksThatJumpTogetherMoveNoTime` then failed once. Two clocks of four had been a year ahead as a block was decided, so its median was 10 s ahead. Once they were right again, they refused every block until
that median came near, and the next proposer then took it for its date, 2 s ahead. A clock that has been set back now reckons the last decision by the time that has passed, and no proposer goes by a median that is at a bound of the votes' times.
`TestAMedianOfClocksThatHadJumpedDatesNoBlock` and a further row of the faulty proposer's test show the two.

**Since then,** a question is [taken and drawn with its own block](../drawn-before-dated.md), and only dated by the next. `TestARequestIsDatedByTheBlockAfterItsOwn` asked that a question get no reply in its own block.
It now asks that of a cancellation, and of a question behind it. It still asks that each bear the next block's date, and also that nobody see a question before then.

A date is never surer than the honest clocks. A run in which they are a second slow, and a request is sent at noon, looks the same to every node as one in which they are right, and it was sent a second before.
