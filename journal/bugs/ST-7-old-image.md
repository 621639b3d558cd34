# ST-7: an old image of a whole disk forked the log

**How it showed.** One honest node on an old image, one liar that did the same, and one honest node that had only been off restarted the log at the old height. A result that had been final was then not found.

**Cause.** `signed` lies beside `data/`, and goes back with it. From its disk alone a node cannot tell that from a restart, and two thirds were enough to restart a halted log.

**Fix.** Each mark is also noted in the machine's memory, in `/dev/shm`, which no image holds and a killed process does not lose (`order/witness.go`).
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

**Fix.** An answer to a roll call now gives the member's round and lock (`order/stand.go`). Until that height is decided, a node with no witness votes in a round only once every member stands in it.
It precommits no block in the first such round, and it prevotes as if the members' locks were its own. Signing no longer gives it a witness that confirms its mark; the end of the height does.

That is enough while every two thirds hold an honest member with a current disk. One such member prevoted the block before the reboot, so a forgotten precommit is of no later round than the first.
And one must precommit the block, then or later. It has left that round before anyone without a witness votes in the next, so its lock is known by then.

An earlier try allowed no restart without a witness or an operator's word. A network that had only lost power then stood still until its operators came, so it was not kept.

**Tests.** `TestAnImageFromTheHeightOfAHaltKeepsItsLock`, `TestARebootedNodePrecommitsNoBlockInItsFirstRound` and `TestALogGoesOnAfterEveryMachineLosesPowerAmidItsVotes`, in `internal/order`.
The first used to assert that no slot is signed twice, with a locked member who answered as if it were not. It now asserts that the node waits for that lock and then votes by it. The old assertion is kept, below.

**Cost.** The first block after such a reboot takes a round more, and each of its rounds a roll call. That was run at 4 validators, and not at 400. The answer to a roll call is a new kind of frame.

## Left

Two tests in `internal/order` are expected to fail.

`TestAnImageFromTheHeightOfAHaltSignsNoSlotTwice`. A node on such an image can still sign a second vote in a slot, such as a precommit of nothing. That forks no log, but it is evidence against the validator.
To end it, members would have to leave a round without voting in it, which CometBFT does not provide for. That was not built. [A copy that takes the address](ST-28-twin-votes-beside-the-older.md) of a node that still runs has the same fault.

`TestAMachineThatIsRolledBackWithItsMemoryKeepsItsLock`. Such a machine counts toward the faulty third while a halted log restarts. **No fix is possible** that lets a log go on with under a third away.
Take four validators: A, the honest B and C, and L. B cannot be heard.

1. In one run, A prevotes X and is paused. B has crashed. L is honest, and votes for nothing, as does C. Only one validator is faulty, so A, C and L must go on, and may decide Y.
2. In another, A also precommits X, and B and L with it. A is then put back to the instant of that pause. B is cut off. L lies: it shows B its precommit of X, and tells A and C just what it told them in the first run.

A's disk, its memory, its clock and all that it hears are the same in both runs, and so are C's. So they decide Y in the second too, where B has decided X. A rule that waits for B in the second run waits for it in the first, for ever.
Having other members note each vote first does not help. A must make do with two of them, which can be B and L.
It takes something that the rollback does not reach, such as a counter in hardware or a signer on another machine, and a node cannot count on having either.

The same two runs cover a key that has run elsewhere while its first machine kept its disk and memory, and an operator who vouches for an old image. And if every honest node that helped to decide a block goes back to an image,
no honest disk differs from one of a network that lost power just before that block.
