# D63: `tallyhall_unrepaired_keepers` was 0 before a repair had begun

**Found by** an independent tester of the operator's tools.

**How it showed.** A script wiped the keepers in turn, and waited each time as the guide says: until the last was ready, and the gauge was 0 on the others. Every copy of five statements was lost, in 3 runs of 5, of 24 wipes each.

**Cause.** The gauge gave the outcome of the last pass, which could be from before the wipe. A node that had just started, or had just been given its first text, had made no pass, and said 0.

**Fix.** A keeper counts as repaired only if a pass has finished, and it answers now with the same generation of its safe as then. Each reading of the gauge asks. One that is newly named counts until its first pass.
A node that has texts says at least 1 until it has caught up and gone through them.

A text that came since the last pass is not counted: it was on as many disks as its owner names before it was acknowledged.

**Test.** `TestNoKeeperIsCountedAsRepairedBeforeItIs`: after a first text, a wipe, the holder's restart and a change of keepers.

**Cost.** A scrape sends one small message to each keeper of the node's texts, and takes up to a second longer if one has just fallen silent. A keeper that takes longer to answer is counted.
