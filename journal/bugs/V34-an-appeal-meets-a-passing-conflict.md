# V34: an appeal that is heard while the sites conflict for a moment overturns a true answer

**Found by** [the swarm](../swarm.md).

**Open,** for a conflict that lasts over a minute.

**How it showed.** The swarm's trial 1060948 loses 15 of 171 clear claims on a story, with the default pages and models. Twelve are about one incident. Each of the four that were traced had the right answer
accepted, was appealed at once, and became final as "the sources conflict", by a sure count of mostly honest seats. That world allows one appeal.

**Cause.** One of the incident's three sites is false. The other two take up the story's corrections only every 17 s, each at its own time, so for a while all three differ. A seat gives sites that conflict two seconds.
So the seats agree, the count passes, and nothing is read again. Without the false site the twelve are not lost. The answer is true of the pages at that moment, and pays nothing, so the claimant must appeal or ask again.

A first answer meets the same. The trial 5034 loses 37 of 212 clear claims so, with no appeal needed: its story is corrected every 2.3 s, and each site takes that up every 15 s. With sites that do so every second, it loses none.

**A first try.** An appeal's seats gave such sites 15 s, and then 45 s. Either cures the trial. But every appeal whose sites conflict for good then takes that much longer in each reading,
while it holds up its contract. The trial 720348 ([V1](V1-no-door.md)), whose own seed passed at the time, failed with both, though no more of its other seeds did at 15 s. Nor does a longer wait mend the cause, since sites that are further apart outlast it. It was undone.

**Fix.** A count that has passed as "the sources conflict", for a first answer or in an appeal against a report, is read again by the same draw: 20 s later, and a minute later. The hearing is parked meanwhile, so it holds no seat.
The conflict stands if it is still there, or if no round or no patience is left for another reading. No other count that has passed may be read again, and `Verify` holds records to that.

**Tests.** `TestAnAppealOutwaitsSitesThatConflictForAMoment`, `TestAConflictOfUnderAMinuteOverturnsNoReport`, `TestAConflictThatLastsOverturnsAReportInTime`, `TestAFirstAnswerOutwaitsSitesThatConflictForAMoment`
and `TestQuestionsThatShareALastingConflictEachEndInTime`, in `internal/hall`. Both trials are among the swarm's past failures.

**Cost.** An appeal whose sites conflict for good takes a minute longer, while it holds up its contract, and three readings where it took one. It is decided by the pages as they are by then, like one that was filed a minute later.
A first answer on such sites takes as long, with two more readings by enough seats for a sure count. Its hearing is not shared while it rests, so a busy subject has more hearings.
In the trial 5034, model calls rose from 30 a question to 39. The scenarios `peak`, `messy` and `story`, at 100 validators, gave the same waits and calls with first answers read again as without.

**What is left, and why.** A conflict that lasts longer still overturns the report: `TestAnAppealOutwaitsSitesThatConflictForMinutes` is expected to fail. To read again for the whole patience was built, and undone, since it paid over a correction.
One site corrected its report, the sites conflicted for ten minutes, and the pages then expired. Seats that find nothing count for the report, so the old award was paid, which is now denied.
A correction that leaves its feed meanwhile would be lost in the same way. A payment cannot be taken back, and a claim that ends in a conflict can be made again.
