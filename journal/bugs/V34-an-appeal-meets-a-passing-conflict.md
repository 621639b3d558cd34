# V34: an appeal that is heard while the sites conflict for a moment overturns a true answer

**Fixed where most sites would still pay, or [the conflict ends within 15 s](OLD19-a-passing-conflict.md), and otherwise a limit.** See [how it ended](#how-it-ended).

**Found by** [the swarm](../swarm.md).

**How it showed.** The swarm's trial 1060948 loses 15 of 171 clear claims on a story, with the default pages and models. Twelve are about one incident. Each of the four that were traced had the right answer
accepted, was appealed at once, and became final as "the sources conflict", by a sure count of mostly honest seats. That world allows one appeal.

**Cause.** One of the incident's three sites is false. The other two take up the story's corrections only every 17 s, each at its own time, so for a while all three differ. A seat gives sites that conflict two seconds.
So the seats agree, the count passes, and nothing is read again. Without the false site the twelve are not lost. The answer is true of the pages at that moment, and pays nothing, so the claimant must appeal or ask again.

A first answer meets the same. The trial 5034 loses 37 of 212 clear claims so, with no appeal needed: its story is corrected every 2.3 s, and each site takes that up every 15 s. With sites that do so every second, it loses none.

**A first try.** An appeal's seats gave such sites 15 s, and then 45 s. Either cures the trial. But every appeal whose sites conflict for good then takes that much longer in each reading,
while it holds up its contract. The trial 720348 ([V1](V1-no-door.md)), whose own seed passed at the time, failed with both, though no more of its other seeds did at 15 s. Nor does a longer wait mend the cause, since sites that are further apart outlast it. It was undone.

**A second try.** A count that had passed as "the sources conflict", for a first answer or in an appeal against a report, was read again by the same draw: 20 s later, and a minute later. That cured both trials,
and raised the model calls of 5034 from 30 a question to 39. To read again for the whole patience had paid over a correction whose pages expired meanwhile.

## Found in attacking the second try

An independent tester of the fix showed that a minute does the same. Each case ran on real nodes with honest models, and paid nothing without the fix.

- **A 404 of 15 s had an appeal pay a corrected claim,** in 12 runs of 12. The half minute for a missing page ran from when a reading was called, so the rest had used it up. Nor was a reading told which pages the one before had read.
- **An appeal forgot a correction that it had read,** and paid, in 6 of 6, with no fault and no liar. The correction left its feed during the rest, and a reading is given only the articles of earlier stages.
- **A first answer paid too,** in 3 of 3, if nobody appealed. Two sites of four had corrected, and one of those answered 404 for 15 s. A first hearing takes that for silence at once. This was found in following up the first case.
- **An outage of 33 s left a question undetermined,** "for longer than the contract's patience" of 40 s. Its count had passed before the outage began.

The tester also saw, by reading, that those readings used up an appeal's three rounds, so that a split in the last might not be read again. That was not run.

**It was undone,** for appeals and for first answers. A count that has passed is again never read again, and `Verify` holds records to that. So none of these five can arise.

**Why it was not mended.** The first two causes could each be mended, but they share a deeper one. A count that has seen the correction is thrown away, and a later one decides, which may see less.
Pages that all expire during the rest, or a 404 that outlasts its wait, would still have the old answer paid. A sound fix would let the conflict stand unless the later seats had read every page that it rested on. That changes the count and the records, and was not built.
The old bug is the lesser: a payment cannot be taken back, and a claim that ends in a conflict can be made again.

**Tests.** `TestAFaultAfterAConflictWasCountedChangesNothing` and `TestAnAppealDoesNotForgetACorrectionThatItHasRead`, in `internal/hall`, fail with the second try. Its own tests went with it, and the two trials are no longer among the swarm's past failures, since they fail again.

## How it ended

An appeal ranks the sites' awards, so 0, 60 and 70 hours now uphold a payout over 48.

Sites at 0, 31 and 70 may settle either way after any bounded wait, and every seat sees the same until then. The result pays and closes nothing, and the claim is paid when it is made again. `TestSitesThatConflictForAMomentCloseNoPolicy` shows both.
