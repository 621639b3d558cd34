# F2: the lab's own outside check failed now and then, on a claim that it took for clear

**Found by** a failure of the outside check's own test.

**How it showed.** `TestTheChecksPassATrueTranscriptAndCatchEachLie` failed once: a claim on the incident `short-9` ended "the validators disagreed: 2 of the 4". It then passed 48 times, which clears nothing, so we read the votes of 18 runs.

**The cause.** The test was wrong, and the system right. Its world has families of models that find some incidents hard, and always misread those. In 27 of 35 hearings on `short-9`, validator 2 answered, and said 54.75 hours for 9.25.
That is one validator of four, so one slip by any other leaves two against two. The promises assume that an honest validator errs one time in twenty, and promise 7 leaves out a claim that over a tenth misread. The check took every short or long closure for clear.

**The fix.** In that check's world no incident is hard. Models still slip 3% of the time, sites still mislead, and the faults, the load, the seed and every assertion are as they were.
The other way was to excuse a disagreement where validators had answered wrongly. That would also have excused a bug that made them do so.

**What it cost.** This check no longer meets a family that shares a mistake. The scenarios do, in networks that are large enough for the promise to cover it.
