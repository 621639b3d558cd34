# ST-10: a liar locked everyone out of snapshots

**Found by** an independent review of storage.

**How it showed.** A liar asked each donor for a snapshot 400 times a second, and hung up. 40 s after it had stopped, a wiped node still had no snapshot of three results.

**Cause.** Each call reserved 256 kB of an allowance that all askers shared, and a caller that hung up left its reservation as a debt. Turns went by frame, too, so large frames crowded out small ones. Answers about epochs had the same shape.

**Fix.** Both now use `mesh.Allowance`, which gives the members that ask equal shares of bytes. A member has one reservation at a time, and waits it out even if it hangs up.

**Tests.** `TestALiarCannotLockAWipedNodeOutOfSnapshots` in `internal/node`, on real processes, and `TestAGreedyMemberTakesOnlyItsShareOfAnAllowance` in `internal/order/mesh`.

**Cost.** All strangers together now have one member's share of the answers about epochs, where they had half.

**Left.** Liars still slow a snapshot: by calculation, 133 who all ask one donor leave an honest asker 240 kB a second of it.
