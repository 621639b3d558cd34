# X3: an answer was accepted with no evidence, so its appeal went wrong either way

**Found by** an independent review of payments, waiting and restarts, and by an independent check of the promises from outside.

**How it showed.** Only one or two seats explained themselves. If they lied, dissented or restarted, the answer cited nothing. Once the feeds had rolled over, an appeal then missed a correction. Or, as Y4, the payer added links to early articles, and overturned 17 of 200 true claims.

**Cause.** What an appeal reads was left to steering, and taken on one seat's word.

**Fix.** Under a template with `articles`, every commitment holds its seat's articles, which its salt shows. So they outlast a restart. A round keeps the 48 most named, and an appeal reads them. One that more seats named than could be liars is relied on, and an appeal waits for it to the end. A count that pays climbs on while an article is in doubt.

Passages still come from a few seats. Until one that agrees has given some, more are asked than the count could do without, up to six at a time. Before that, the outside check still found 44 of 1,896 answers with no evidence among four validators. With it, a run on that seed found none.

**Tests.** `TestLiarsWhoExplainLetAPayerOverturnATrueAnswer`, `TestAttackHidingOrPlantingAnArticle`, `TestACountWaitsUntilItsArticlesAreKnown`, `TestAnAnswerHasThePassageOfASeatThatAgrees`, and two planted faults. The first now names articles in commitments, has the payer appeal every claim, and allows no wrong "no" where it allowed 4%.

**Cost.** A commitment has one more byte, and 256 or more under such a template. If liars name other articles than the honest, or none, a payout takes several times the seats. Batches and records have a new field.

## A second fix: answers with no passage

That still left an answer bare if all who were asked had restarted, fallen behind or lied. With a third who gave no passage, 36 of 100 answers that paid nothing had none.

**Fix.** Steering no longer acts on a report that has passed until a seat that agrees has given a passage. It has the kernel recall up to 24 of those seats, and each reveals once more, with its explanation.
A seat that has forgotten its grounds reads the subject again, and gives the new ones if they bear out its vote. If none has come in the usual time for a reveal, the hearing grows to 24 seats,
which a third of liars fill less than once in 10^11 draws. The count goes on after one last chance, about 25 s, since nothing depends on a passage.

**Tests.** `TestAnAnswerHasAPassageThoughLiarsGiveNone`, `TestACountWaitsForAPassage`, `TestAttackTurningACountThatWaitsForAPassage`, and the judge's story `explaining.txt`. The hall's stage now explains when it is asked, so the first test marks its liars as terse, and asserts what it did.
The lab's liars now invent a passage. Without one their false answers drew honest seats in and lost, so the attacks would have grown weaker.

**Cost.** An answer that would have been bare takes one more trip through the log, and a reading after a restart. A hearing's saved state has two new fields.

**Measured.** In the outside check, `R17` held in all 4,031 cases among seven validators that were killed, paused and cut off (seed 916169). Among four, with kills, old disks and outages, it broke in 2 of 14,140 (seed 730870).
Both were asked within two seconds before all four were killed, on a story that kept changing. On other plans and seeds it had broken about once in a thousand.

A liar may invent a passage, and the record names whose it is. An article that only some honest seats saw is read, but may not be known as relied on.
A correction could also be [crowded out](H27-correction-crowded-out.md) of the next appeal.

## Found in attacking the fix: the passages of another vote

A seat that restarted or was parked while its commitment was on its way was called again, and could commit to another answer. The log keeps the first, but the seat revealed it with the grounds of the second.
So the record showed "31 hours" as the passage behind a vote for 53. Now the duty to reveal names the commitment that counts, and a seat gives no grounds of another. It can still be recalled, and then reads again.
`TestASeatThatCommitsTwiceGivesNoPassageOfItsOtherVote` shows it. No format changed.

## A third fix: the passages are on the disk

A seat had its passages only in memory, and for about a minute after its reveal. If all who agreed were killed before they revealed, or were recalled later than that, and the pages had changed, nobody had any.
All ten bare answers of one outside run were of seats that were killed between commitment and reveal.

**Fix.** Every seat appends its grounds to a file in `grounds/`, and its commitment leaves only once that is synced. It finds them again by the commitment that is on the log, so never those of another vote.
They are removed when no hearing of their file is in memory or parked, however long that takes. The directory is outside `data/`, so it outlasts data that is emptied or rolled back. The judge's own memory of former grounds is gone.

**Tests.** `TestASeatKeepsItsPassagesThoughItRestartsAndThePagesChange`, `TestABusySeatKeepsItsPassagesUntilItIsRecalled`, which now also asks after two minutes, `TestPassagesAreOnTheDiskBeforeTheirCommitmentIsSent`,
`TestATornOrDamagedEntrySpoilsNoOther` and `TestAHearingThatIsParkedIsNotOver`. The stories of a seat that has forgotten now say `restart emptied`, and end as they did.

**Measured.** In one short outside run among four validators, with kills, outages and lost disks, `R17` held in all 5,134 cases (seed 194695), and each validator kept 0.5 MB.

**Cost.** Each commitment waits for one sync, which it shares with those beside it. Reveals and seals do not wait. A validator whose disk fails that write warns, and votes all the same (`TestASeatVotesThoughItsDiskIsFull`).
At first a write that hung kept back every later commitment. Now a vote waits at most 8 s for the disk, and then goes without (`TestVotesDoNotWaitForADiskThatHangs`). A read that hung stopped that validator's whole judge.
Now the judge waits 4 s for one, and does without its grounds until that read has ended (`TestRevealsDoNotWaitForADiskThatHangs` and `TestOnlyOneReadIsLeftHanging`).
If every honest seat that agrees loses `grounds/` too, and the pages have changed, every copy is gone, and the record shows the articles' addresses alone.

The simulator's kills still lose the grounds, as they did. When it kept them, the swarm's past failure 19385 took another course, and left two questions open at the end of its drain.
That trial has no margin: on its own seed and the seeds 1 to 11, it left questions open on 6 before this fix, and on 7 with the grounds kept.
