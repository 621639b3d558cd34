# N14: one header from a forgotten recovery halted any node that saw it

**Found by** an independent review of the fix of [N2](N2-replay-after-recovery.md).

**How it showed.** A recovery went on from old disks. Later those were lost, and a second went on from the disk of a validator that had taken no part, and had later blocks. A liar showed a header from between the two.
The node concluded that its own history had been given up, and halted. An independent review found it in the fix of [N2](N2-replay-after-recovery.md).

**Cause.** A node merged the recoveries that a header lists with its own, as if every recovery had known of those before it.

**Fix.** Two lists are never merged. The one that ends in the later recovery stands, whole (`orLater` in `order/restart_history.go`).

**Tests.** `TestAForgottenRecoveryCannotHaltALaterHistory` and `TestANodeThatRecoveredAloneFollowsTheNextRecovery`.

**Cost.** None.

**Left.** If one operator finishes a recovery, and the others start their nodes without it, against the guide, that one's node takes no block until there is another recovery or its `signed` is deleted. The guide now says so.
