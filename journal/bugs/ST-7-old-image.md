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

**Left.** These still count toward the faulty third while a halted log restarts, since nothing that they can see differs from a restart: a machine that is rolled back with its memory;
one whose key has since run elsewhere, while it kept its own disk and memory; a rebooted one whose image is from the very height of the halt; and rebooted ones, if every honest node that had gone further is rolled back too.

Two tests in `internal/order` show what is left, and are expected to fail.
- `TestAMachineThatIsRolledBackWithItsMemoryKeepsItsLock`. No fix is possible in a node that may vote with one member away. All that it holds is as it would be had it only been paused,
  and the votes that it has forgotten may have reached only liars, or members that it cannot hear.
- `TestAnImageFromTheHeightOfAHaltKeepsItsLock`. One fix was tried: no restart without a witness or an operator's word, whoever answers. This test then passed. But a network whose machines had all lost power, and had all come back,
  stood still until its operators came, so `TestAfterARebootALogRestartsWithEveryMemberOrOnTheOperatorsWord` failed. It was not kept. To keep both, every member would have to give up the open rounds and show its lock,
  and the rebooted nodes take up the newest. That was not built.

Three more faults of the witness are in [ST-22](ST-22-witness-not-heeded.md).
