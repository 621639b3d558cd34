# V34: an appeal that is heard while the sites conflict for a moment overturns a true answer

**Found by** [the swarm](../swarm.md).

**Open.**

**How it showed.** The swarm's trial 1060948 loses 15 of 171 clear claims on a story, with the default pages and models. Twelve are about one incident. Each of the four that were traced had the right answer
accepted, was appealed at once, and became final as "the sources conflict", by a sure count of mostly honest seats. That world allows one appeal.

**Cause.** One of the incident's three sites is false. The other two take up the story's corrections only every 17 s, each at its own time, so for a while all three differ. A seat gives sites that conflict two seconds.
So the seats agree, the count passes, and nothing is read again. Without the false site the twelve are not lost. The answer is true of the pages at that moment, and pays nothing, so the claimant must appeal or ask again.

A first answer meets the same. The trial 5034 loses 37 of 212 clear claims so, with no appeal needed: its story is corrected every 2.3 s, and each site takes that up every 15 s. With sites that do so every second, it loses none.

**What was tried.** An appeal's seats gave such sites 15 s, and then 45 s. Either cures the trial. But every appeal whose sites conflict for good then takes that much longer in each reading,
while it holds up its contract. The trial 720348 ([V1](V1-no-door.md)), whose own seed passed at the time, failed with both, though no more of its other seeds did at 15 s. Nor does a longer wait mend the cause, since sites that are further apart outlast it. It was undone.

**Test.** `TestAnAppealOutwaitsSitesThatConflictForAMoment`, in `internal/hall`, is marked as expected to fail.
