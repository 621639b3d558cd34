# HOOK1: after a recovery with a false `--last-block`, a webhook posted one payout twice

**Found by** the developer who fixed [USE1](USE1-a-missed-recovery-posts-twice.md), as a lead. A test on real processes then showed it.

**How it showed.** A node posted a result, and came back from an older image. The other disks that had the result were lost, and the operators confirmed the block that they were shown. The question ended again, and was posted under a new id with no trouble shown.

**Cause.** `recover` let a node's webhooks go on by the operator's word alone. That was thought to be all that it could know. But a webhook needs less than that the log lost nothing: only that its own node holds every block that it posted from.

**Fix.** `recover` spares them only if the note in memory confirms the node's `signed`, and its log reaches its last vote. It marks the others before it signs, since a recovery makes any `signed` the newest.

**Test.** `TestAFalseLastBlockPostsNoResultTwice`, with an image, an image after a reboot, and a disk that kept only its webhooks. The outside check's row `Z54` sees that no other webhook waits.

**Cost.** After a recovery, webhooks at a node that had rebooted or lost its data need a replay, even if nothing was lost. A machine that is rolled back together with its memory still looks current.
