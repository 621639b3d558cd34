# ST-5: one wrong clock and the liars moved the network's date for good

**Fixed.** That wrong clocks count toward the faulty third is a limit.

**Found by** an independent review of storage.

**How it showed.** One honest clock was 400 days ahead for three seconds, and one liar of four dated its votes alike. A running policy expired, every vote record was dropped, and new results were sealed with the false date.

**Cause.** A block's time was the median in the last commit. A commit may be just the liars, one wrong clock and a few others. Nobody compared it with a clock, and time never goes back.

**Fix.** The proposer stamps its block, after it has chosen the entries, and that is the time that readers get (`order/timing_stamp.go`). A validator prevotes for a new block only if the stamp is later than the last, at most 2 s ahead of its own clock,
and behind it by at most 2 s and the time that the round allows. A vote for a block is dated at most 10 s after its stamp, so the median cannot run away either. A node whose refusal the others overrule says so in its log.

The hall's own clock, by which windows and deadlines run, still follows the median. A proposer can move a stamp by seconds, and would otherwise hurry every deadline.
At first it followed the median alone, and the outside check then saw a window of 4 s close after 3.88 s by the dates. So it now also never runs faster than the dates, and makes up later what it holds back, up to 1.25 s.

**Tests.** `TestAWrongClockForAMomentLeavesNoMark` in `internal/node`, on real processes. `TestABlockIsVotedForOnlyIfItsStampIsNear` and `TestClocksThatJumpTogetherMoveNoTime` in `internal/order`.
`TestProposersSetTheDateButCannotHurryTheClock` and `TestTheClockKeepsUpWithTheDatesAndNeverOutrunsThem` in `internal/hall`. The blocks that older tests make by hand now bear a stamp.

**Cost.** The formats of blocks and checkpoints have changed. A clock that is over 2 s off now costs its validator its prevotes and its turns. If such clocks and the faulty validators are a third together, the log waits: before, it went on with a false time.

**Left.** A faulty proposer can bring the hall's clock on by that 1.25 s at once, and then hold it still for up to 2 s. If over a third of the honest clocks are ahead alike, and the liars join them, the date moves until real time has caught up. The simulator still dates a block by the median, and a skewed validator loses no votes there.

An independent review of this fix found that liars could still make the hall's clock race: see [ST-20](ST-20-racing-clock.md).

## How it ended

The log stands still while wrong clocks and other faults are a third together.

**Two worlds.** Of four validators, one is away. A says that it is noon, and B and C that it is one o'clock. In one world A's clock is slow. In the other it is right, B's is fast, and C lies.
A and B see the same in both. Going on needs one o'clock in the first world and noon in the second, and a date cannot be taken back.

**What is safe.** No block gets the wrong date, and the log goes on by itself once the clock is right: `TestOneValidatorDownAndOneWrongClockCostTimeAndNoDate`.
