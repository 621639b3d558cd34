# H3: liars alone bore out a payout in a split appeal

**Found by** an independent review of the kernel.

**How it showed.** A report was corrected, and honest validators differed on the new number. With 72 of 400 late, the 133 liars were two fifths of those who had answered. The appeal split, and the old answer was paid.

**Cause.** A split measured the old answer's support among those who had answered. And the bar among everyone, 161 of 400, was only what leaves too few for another answer. Liars and slips reach it 2 times in 10,000. A side's first appeal could also be lost to an ordinary count, which they reach one time in a hundred.

**Fix.** There is one bar, `Ladders.Backing`, which liars and slips reach with a tenth of the hearing's risk. Where the network is too small for that, it is the last rung's bar. While the missing could reach it, a split ends nothing. A count that upholds an answer must be sure wherever one that gave it would be.

**Tests.** `TestLiarsAloneBearOutAPayoutInASplit`, `TestWhatAnAppealCountsForASurePayout`, `TestLiarsPassWithinTheRisk`, and three planted faults.

**Cost.** More seats must bear a right answer out: about 55 of 100 for 41, and 177 of 400 for 161. Among 40 or fewer, only a count that passes upholds. A split appeal calls everyone.

**Tests that changed.** Three expected a payment on support that liars can reach, so they could not hold together with promise 6.

- `TestHalfOfTheModelsCanBearOutARightAnswer` paid on 41 to 50 of 100. That log is also what 33 liars and 8 slips write while the rest are away, which happens one time in 50. It now has half missing among 400, and checks both sides of the bar at both sizes.
- `TestAttackMakingAnAppealLapse` paid on 51 of 100, which liars and slips reach 2 times in a billion. It keeps its quarter who misread among 400, and has a sixth among 100.
- The first story of `lapsed_appeals.txt` paid on 20 of 40. It now waits for those who are down, and a story among 100 shows the lapse. Other stories end as before, with other numbers of seats.
