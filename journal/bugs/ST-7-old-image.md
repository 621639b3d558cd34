# ST-7: an old image of a whole disk forked the log

**Fixed** for disks. A machine that is rolled back with its memory is a [limit](#left).

**Found by** an independent review of storage.

**How it showed.** One honest node on an old image, one liar that did the same, and one honest node that had only been off restarted the log at the old height. A result that had been final was then not found.

**Cause.** `signed` lies beside `data/`, and goes back with it. From its disk alone a node cannot tell that from a restart, and two thirds were enough to restart a halted log.

**Fix.** Each mark is also noted in the machine's memory, in `/dev/shm`, which no image holds and a killed process does not lose (`order/sign_guard.go`).
- If this witness agrees with the mark, the node helps to restart the log as before.
- If it is ahead of the mark, the node is barred.
- If there is none, the node helps only once every member says that it is at the same height, or once its operator has run `tallyhall vouch`. Its status says so.
  A member whose own mark is lost, or shows that it has been further, does not say that.

**Tests.** `TestAnOldWholeDiskDoesNotUndoAFinalResult` and `TestAfterARebootTheOperatorsVouchForTheirDisks` in `internal/node`, on real processes. The second follows the guide.
`TestOldImagesOfWholeDisksDoNotRestartAnOldLog`, `TestANodeThatKnowsOfLaterBlocksDoesNotCompleteARollCall` and `TestAfterARebootALogRestartsWithEveryMemberOrOnTheOperatorsWord` in `internal/order`.

`TestNodesFindASecondHistoryByThemselves` needs a fork, and made one from old images, which the witness now stops. It puts the witnesses back too, and asserts what it did before.

**Cost.** Availability. If a third or more reboot and one validator stays away, or lies about its height, the log waits until their operators have each run one command. The same goes for a first start
on other machines than those of the founding, for containers that do not keep the witness, and for systems with no `/dev/shm`. Each signature costs one more small write, to memory.

Three more faults of the witness are in [ST-22](ST-22-witness-not-heeded.md), and a fourth in [ST-26](ST-26-witness-on-a-disk.md).

## An image from the very height of the halt

Every member is then at that height, so the roll call passed. But the node had forgotten its lock, and with one liar it could decide a second block.

It could also sign a second vote in a slot, which is evidence against the validator.

**Fix.** An answer to a roll call gives the member's round and lock (`order/restart_stand.go`). Until that height is decided, a node with no witness signs nothing before the second round after the furthest member's.
It leaves the earlier rounds without voting, by a timeout that it gives to CometBFT, and a member follows once more have left than could all be liars.
From there it votes in a round only once every member stands in it, and prevotes as if the members' locks were its own. Its mark is confirmed once a block holds its nonce.

That is enough while every two thirds hold an honest member with a current disk. Nobody leaves a round that no such member has reached, so the node cannot have been two rounds further than they.
And one such member must precommit a block for it to be decided. It has left that round before anyone without a witness votes, so its lock is known by then.

An earlier try allowed no restart without a witness or an operator's word. A network that had only lost power then stood still until its operators came, so it was not kept.

**Tests.** `TestAnImageFromTheHeightOfAHaltKeepsItsLock`, `TestAnImageFromTheHeightOfAHaltSignsNoSlotTwice`, `TestARebootedNodeSignsNothingBeforeItsFreshRound`, `TestANodeLeavesARoundOnlyAfterMoreThanTheLiars`,
`TestANodeThatIsVouchedForAfterLeavingRoundsCastsItsVotesThere`, `TestALogGoesOnWhenSomeOfItsMachinesHaveRebooted` and `TestALogGoesOnAfterEveryMachineLosesPowerAmidItsVotes`, in `internal/order`.
`TestImagesFromJustBeforeAHaltSignNothingTwice` rolls back two real nodes of four at random instants. Of six runs of twenty rollbacks, four had a second signature before the rule of the two rounds, and none after.
The first now expects its vote two rounds on. The third replaces a test that the node precommits no block in its first round, in which it now signs nothing.

**Cost.** The first block after such a reboot takes two rounds more, and each of its rounds a roll call. That was not run at 400 validators. The answer to a roll call is a new kind of frame.
A liar who always says that it is a round ahead keeps the nodes leaving rounds, ever more slowly, and the first rounds after that have longer timeouts.

## Left

A machine that is rolled back with its memory counts toward the faulty third while a halted log restarts. **No fix is possible** that lets a log go on with under a third away.
Take four validators: A, the honest B and C, and L. B cannot be heard.

1. In one run, A is paused, and later goes on. B has crashed. L is honest, and nobody has heard of a block X. Only one validator is faulty, so A, C and L must go on, and decide some Y.
2. In another, A is not paused. It decides X with B and L, while C hears nothing of that. A is then put back to the instant of that pause. B is cut off. L lies: it tells A and C just what it told them in the first run.

A's disk, its memory, its clock and all that it hears are the same in both runs, and so are C's. So they decide Y in the second too, where B has decided X. A rule that waits for B in the second run waits for it in the first, for ever.
Having other members note each vote first does not help. A must make do with two of them, which can be B and L.
It takes something that the rollback does not reach, such as a counter in hardware or a signer on another machine, and a node cannot count on having either.

The same two runs cover a key that has run elsewhere while its first machine kept its disk and memory, and an operator who vouches for an old image. And if every honest node that helped to decide a block goes back to an image,
no honest disk differs from one of a network that lost power just before that block.

## How it ended

Those two runs make it a limit. The fork in the second has two faulty validators of four, A and L.
One such machine may sign twice, but forks nothing: `TestOneMachineOfFourThatLacksItsKeysVotesForksNothing`. Nodes that do see two histories halt: `TestNodesFindASecondHistoryByThemselves`.
