# ST-20: a liar and one wrong clock made windows and deadlines race

**Found by** an independent review of the fix of [ST-5](ST-5-wrong-clock.md).

**How it showed.** An independent review of the fix for [ST-5](ST-5-wrong-clock.md) gave the hall's clock the blocks that the two can bring about. In one minute it ran for over nine,
so an appeal window could close long before its date. Four real nodes with no liar, two of whose clocks were 1.5 s ahead, made such blocks too.

**Cause.** When the date and the median both grow by one millisecond, the hall takes it that most clocks were far ahead and have been put right, and keeps time by counting blocks.
But any stamp that is a little ahead made the next dates creep like that, and one clock that is ahead lets a proposer do the same to the median. Those blocks were counted,
and their time was counted again when both caught up. That also lengthened the hall's idea of a block, so the error grew.

**Fix.** A date now grows by at least 2 ms, and the hall's clock does not outrun such dates. A validator votes for a step of one millisecond only if, by its own clock,
the last date is further ahead than a proposer can put it (`order/timing_stamp.go`).

**Tests.** `TestOnlyDatesThatAreFarAheadMayCreep` and `TestClocksThatDifferALittleMakeNoDateCreep` in `internal/order` fail without the fix.
`TestALiarAndOneWrongClockCannotRaceTheClock` in `internal/hall` shows that the new step is enough. With the old step, it gave the figure above.

**Cost.** A rule for blocks has changed. After most clocks have been ahead, the hall's clock stands for the last 4 s before real time catches up.

**Left.** While the dates are far ahead, which takes over a third of the honest clocks to bring about, the hall's clock still runs faster or slower as the blocks do.
