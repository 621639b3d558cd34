# H44: liars who propose the last blocks of a window keep an appeal out

**Bounded.** A flood closes no window, and an appeal that cannot be demanded has a [margin](#how-it-ended).

**Found by** a simulation of the scenario `wronged` among 100.

**How it showed.** In `wronged` among 100, on seed 21, five liars passed a wrong "no". Its window of 5 s opened at 10.8 s. The claimant sent its appeal to an honest node at 13.2 s, and proposers had it from 14.6 s.
The next five blocks were all liars', and left it out. The first honest proposer took it at 16.5 s, when the window had closed. So the wrong "no" stood. The lab's client did nothing wrong. That was one of seeds 20 to 34.

**Cause.** A window must span five proposers, but any five will do, and its first blocks are enough. That protects an appeal which is sent at once. One that is sent later has only the blocks that remain.
A whole window had passed, as promise 9 says, but the side did not have the use of its end. Until then `TestNoWrongedClaimIsStoppedOrRefused` excused such a run, and so would have passed if every appeal were refused. It now excuses none.

**Fix.** The log's voters now refuse a block that leaves out an appeal which they already had (`order/pool_demand.go`). A node sends appeals in short batches of their own, and *demands* each: it signs it for the open height, and gossip floods that.
A validator that had a demand when it voted for one block does not prevote for a next block that still lacks it. The round fails, and the turn passes on. Windows run by the times of the votes for the block before, and a block's records count before any window closes.
So an appeal is taken if, by that clock, over a third of the validators are honest and had it in time, however many liars propose in a row. In practice it must reach its node about a block before the deadline that is shown, if that node is near the others. The hall's rules and the blocks' format are as they were.

Such a rule could let a liar halt the log, with demands that no proposer can meet. Three things prevent that.

- A validator passes each demand on as it votes, so a liar cannot show one to some voters and hide it from the proposer. Since votes go [by a teller](../short-blocks.md) they can outrun a late one, which costs a round.
- A member may demand only its share of 3 MiB, and at most 16 KiB, at a height, and each entry counts a KiB more than its length. So all fit in a block. One that signs more is owed nothing at that height, and the demand that shows it is flooded too.
- Nobody judges what a demanded entry says, since nodes that have applied different blocks could differ on that.

If all of that failed, voters would give up their demands after 32 rounds of one height. With a third faulty, under one turn in 10^15 begins so long a run of faulty proposers.

**Cost.** There is a new kind of message between validators. Each appeal is flooded once or twice, and every node checks one to three more signatures for it. A censor's turn now fails, as a dead proposer's does.
Liars can have every block carry their shares, which come to 1 MiB at most, and can have twice that flooded at each height. Seconding, below, adds as much again to each block. No window is longer.

| 16 processes on a crowded machine, 610 claims and 181 appeals, one run each | median wait | p99 | cores for each |
|---|---|---|---|
| no liars, before and after | 9.0, 9.2 s | 15.7, 16.4 s | 0.170, 0.170 |
| five censors, before and after | 9.5, 9.5 s | 16.5, 16.8 s | 0.184, 0.184 |

In a log of 13, four members did not vote, and showed demands to single nodes at random, within their shares or past them. It made 118 and 100 blocks in 15 s, against 91 to 109 without the demands. Nothing larger was run on real nodes.

**The simulator grants more.** Its liars now leave any appeal out of one block at most. Seed 21 loses no claim, and its p99 wait goes from 36.7 to 37.3 s. It has no demands, and so does not model:

- a node's share, or that it demands few of the appeals that it doubts;
- a demand that comes after the vote, as a distant node's do, whatever `--log-delay` is;
- peers that keep a demand to themselves, or voters that have lost it in a restart;
- the round that a censor's refused block costs, the limit of 32 rounds, or liars' own demands.

So no simulation can show what is left below, and `TestNoWrongedClaimIsStoppedOrRefused` holds only for appeals that are demanded in time.

**What an independent tester found.** At near nodes, none of 551 appeals was refused, or passed by more than one censor's block. A distant node's were, which is under *Distant nodes*. There were four more leads.

- *Strangers could use up a node's share.* That was so. Anyone can sign an appeal of a question that does not exist, or send again one that it has seen, and the node carries those. Behind 20 of a stranger's, ten or eleven blocks passed each true appeal by.
  A node now demands every appeal that its own hall would file, but only one a second of the others, which travel with its votes. It demands that one since its hall may be behind. So a flood now takes a party to answers that can be appealed, which any enrolled application can become.
  The cost is one more look at the hall for each appeal. And a node that has yet to apply the answer may not demand its appeal, if it has carried another doubted one within the second.
- *A quick retry might be the same entry as the first try, since appeals travel without a nonce, and get no reply.* It is not so. The outbox hears of a block before anyone is given its replies, so a retry either gets those or is signed for a later height. Of 480 retries of three appeals on four processes, all were acknowledged, the slowest in 0.44 s.
- *A liar can demand a forged entry.* It can, by design, as it always could put one in its own blocks. Every node skips it. That block's new signatures are then checked one by one, and again if it is replayed. We read this, and did not measure it.
- *A restarted node has lost the last height's demands.* If it proposes the very next block, that may be refused, which costs one round. We read this too.

**What failed.** We first built a window that needs five proposers *after* its time is up. Every answer became final about four blocks later, and thirteen censors among 40 still kept the appeal out.
No number of proposers is sure, short of one more than the liars, which among 400 is about 50 s after every window.

For distant nodes, we had a node whose demand had waited two blocks also sign it for the next eight heights. In the test below, the first appeal to be late then took 4 to 8 blocks in seven runs of eight, against 6 to 34 in six runs of six before. That is about as long as real runs of censors are.
It also signs for heights whose validators are not yet certain, and can take a node past its share, which voids all its demands. We did not keep it. Letting a late demand bind at the next vote was not built: it doubles the room that demands need, changes what voters refuse, and helps only up to a round trip of two blocks.

**Distant nodes.** A demand binds only if it comes before the vote at the height for which it was signed. A node whose round trip to the others takes longer than a block was too late at every height.
Among 13 processes with four censors in a row and a pace of 400 ms, a node that was 260 or 310 ms away each way had 25 of 374 appeals refused, against 7 of 178 with no censoring, and none of 372 at a near node.

Now its peers *second* its demands. Just before its prevote, a node looks at what each peer has demanded over their link in the last seven heights. What has not landed, and that peer has not demanded at the open height, it demands in its own name.
That comes out of its own share, so what voters refuse is as it was, and so is the room that a proposer needs. A near node has always spoken for itself by then, so its appeals cost no more.
In a log of 13 whose first proposers all censor, a node two and a half blocks away, there and back, now has its appeals land within three blocks of reaching the others, in 18 runs of 18. Without this it failed in 3 of 3.
On the 13 processes at 310 ms, no appeal of 162 was then passed by more than one censor's block. Two were refused, which no censor had passed by: they were sent about a second before the deadline.

Liars can have junk seconded too. So peers take turns in a random order, and a node seconds only while it has used under half of its share. The junk that liars can put in every block thus grows from 1 MiB to 2,
and an appeal that comes after a node's prevote may find only half a share left at that height.

**A flood from one answer.** Until the hall has filed a party's appeal, it would file any of them. So one answer, appealed under 20 keys at once, filled a node's share, and nine or ten blocks passed each true appeal by, on four processes.
A party's further appeals of one question within a second now count as doubted. In the same run, none was passed by more than one block.

Gossip must also reach the others. If every peer of the node lies, they can keep its demands to themselves. With a third lying that is so for about one node in 700, where one in three could simply drop the appeal.
Nothing is seconded for a node whose round trip takes over seven blocks, nor an appeal that needs over half a share, as the longest do among over about 200 validators. Liars that crowd all of a distant node's peers can put its seconding off by chance.
In each case the appellant has no receipt, and can send the same appeal to other nodes.

**Tests.** `TestCensorsAtTheEndOfAWindowKeepNoAppealOut` runs four processes, each of which leaves out appeals whenever it is the first to propose. It replaces the hall's test of that name, whose log took any block.
A real clock cannot be stopped at a window's end, so it counts the blocks that pass each of eight appeals by, and six must be within one. It fails if a node demands only at every twentieth height, or every third.
`TestStrangersAppealsLeaveANodeItsDemands` does the same behind a stranger's flood, and `TestFewDoubtedAppealsAreDemanded` is the outbox's.
`TestNoRunOfCensorsPutsADemandOffByMoreThanABlock`, `TestALiarsDemandsHaltNothing`, `TestWhatAVoterRequires`, `TestBadDemandsAreJunk` and `TestDemandsFitInAFullBlock` are the log's.
`TestADistantNodesAppealGetsPastCensors`, `TestWhatANodeSeconds` and `TestWhatALiarHasSecondedHaltsNothing` are those of seconding.
`TestAPartysAppealsOfOneAnswerLeaveANodeItsDemands` and `TestAPartysRepeatedAppealsOfOneQuestionAreDoubted` are those of a flood from one answer.

## How it ended

A node's demands of one height hold about a dozen short appeals, or two of the longest, and half of that among 400. A party that appealed more answers than that left the next appeal there with no protection.
No order of appeals mends that, since a payer can make up holders. Four rules now bound it. [Floods of appeals](../floods-of-appeals.md) has the options and the numbers.

- A proposer takes each validator's appeals before its other entries, within that validator's equal share of the block.
- A block that is half full of newly filed appeals closes no window, and nor do those after it, until five other validators have proposed. In a small network, one more than the liars will do.
- A flooded node varies the order of its appeals, and puts last those that can no longer be filed. So copies of one flood at every node soon clear.
- An SDK that has no receipt sends the appeal to one more node each second.

**The margin.** Such an appeal is lost if only censors propose before the deadline. With 133 of 400, that has a chance of 0.0013 if it is 6 blocks early, and 3e-10 if it is 19 early. That counts from when it leaves its node, which may take two blocks if that is busy.
Five censors in a row can end a hold, with a chance of 0.004 at each block. A flood that is sent to every node adds blocks: 2 to 9 honest ones in a model of the queues at 400, which is a measurement and no bound.
No flood of half a block was run on real nodes.

**Tests.** `TestAFloodOfAppealsClosesNoWindow` is the hall's. `TestAnAppealBehindAFloodLandsInTheFirstHonestBlock`, `TestAProposerTakesEachMembersUrgentEntriesFirst`, `TestCopiesOfAFloodAtEveryMemberSoonClear`
and `TestStaleEntriesLoseTheirUrgencyOnlyInAFlood` are the log's. `TestAnAppealWithNoReceiptGoesToAnotherNodeEachSecond` is in `client`, and its like in the other two SDKs.

The first of the log's passes even if each of its two censors succeeds. So `TestCensorsGainOnlyTheBlocksWhoseDemandsAFloodHasUsed` has six again, and wants the appeal by block 4 behind one block's flood. It passed 60 runs of 60, each on one busy core.
The default window of two hours holds the margin even at a block every three minutes.
