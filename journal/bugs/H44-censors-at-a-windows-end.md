# H44: liars who propose the last blocks of a window keep an appeal out

**Found by** a simulation of the scenario `wronged` among 100.

**How it showed.** In `wronged` among 100, on seed 21, five liars passed a wrong "no". Its window of 5 s opened at 10.8 s. The claimant sent its appeal to an honest node at 13.2 s, and proposers had it from 14.6 s.
The next five blocks were all liars', and left it out. The first honest proposer took it at 16.5 s, when the window had closed. So the wrong "no" stood. The lab's client did nothing wrong. That was one of seeds 20 to 34.

**Cause.** A window must span five proposers, but any five will do, and its first blocks are enough. That protects an appeal which is sent at once. One that is sent later has only the blocks that remain.
A whole window had passed, as promise 9 says, but the side did not have the use of its end. Until then `TestNoWrongedClaimIsStoppedOrRefused` excused such a run, and so would have passed if every appeal were refused. It now excuses none.

**Fix.** The log's voters now refuse a block that leaves out an appeal which they already had (`order/demand.go`). A node sends appeals in short batches of their own, and *demands* each: it signs it for the open height, and gossip floods that.
A validator that had a demand when it voted for one block does not prevote for a next block that still lacks it. The round fails, and the turn passes on. Windows run by the times of the votes for the block before, and a block's records count before any window closes.
So an appeal is taken if, by that clock, over a third of the validators are honest and had it in time, however many liars propose in a row. In practice it must reach its node about a block before the deadline that is shown. The hall's rules and the blocks' format are as they were.

Such a rule could let a liar halt the log, with demands that no proposer can meet. Three things prevent that.

- A validator passes each demand on ahead of its own vote, so a liar cannot show one to some voters and hide it from the proposer.
- A member may demand only its share of 3 MiB, and at most 16 KiB, at a height, and each entry counts a KiB more than its length. So all fit in a block. One that signs more is owed nothing at that height, and the demand that shows it is flooded too.
- Nobody judges what a demanded entry says, since nodes that have applied different blocks could differ on that.

If all of that failed, voters would give up their demands after 32 rounds of one height. With a third faulty, under one turn in 10^15 begins so long a run of faulty proposers.

**Cost.** There is a new kind of message between validators. Each appeal is flooded once or twice, and every node checks one to three more signatures for it. A censor's turn now fails, as a dead proposer's does.
Liars can have every block carry their shares, which come to 1 MiB at most, and can have twice that flooded at each height. No window is longer.

| 16 processes on a crowded machine, 610 claims and 181 appeals, one run each | median wait | p99 | cores for each |
|---|---|---|---|
| no liars, before and after | 9.0, 9.2 s | 15.7, 16.4 s | 0.170, 0.170 |
| five censors, before and after | 9.5, 9.5 s | 16.5, 16.8 s | 0.184, 0.184 |

In a log of 13, four members did not vote, and showed demands to single nodes at random, within their shares or past them. It made 118 and 100 blocks in 15 s, against 91 to 109 without the demands. Nothing larger was run on real nodes.
The simulator's liars now leave an appeal out of one block at most. It does not model shares, or the rounds that fail. Seed 21 loses no claim, and its p99 wait goes from 36.7 to 37.3 s.

**What failed.** We first built a window that needs five proposers *after* its time is up. Every answer became final about four blocks later, and thirteen censors among 40 still kept the appeal out.
No number of proposers is sure, short of one more than the liars, which among 400 is about 50 s after every window.

**Left.** A node demands its appeals oldest first. Its share of a height holds about a dozen short ones that come one by one, or two of the longest, and half of that among 400 validators. Among over about 450, the longest do not fit at all. A party that sends a node more than that, at the right moment, leaves the next appeal there to the proposers' good will until its turn comes.
With censors at the end of the window, that appeal can still be lost. Shares cannot be unbounded, since they must fit in a block, and a node cannot tell which appeal is the honest one, since a payer can make up holders.
Gossip must also reach the others. If every peer of the node lies, they can keep its demands to themselves. With a third lying that is so for about one node in 700, where one in three could simply drop the appeal.
Either way the appellant has no receipt, and can send the same appeal to other nodes.

**Tests.** `TestCensorsAtTheEndOfAWindowKeepNoAppealOut` runs four processes, each of which leaves out appeals whenever it is the first to propose. It replaces the hall's test of that name, whose log took any block.
`TestNoRunOfCensorsPutsADemandOffByMoreThanABlock`, `TestALiarsDemandsHaltNothing`, `TestWhatAVoterRequires`, `TestBadDemandsAreJunk` and `TestDemandsFitInAFullBlock` are the log's.
`TestAnAppealBehindAFloodOfOthersGetsPastCensors` shows what is left, and is expected to fail.
