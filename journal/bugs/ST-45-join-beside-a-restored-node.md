# ST-45: `change join` failed beside a restored node that was catching up

**Found by** an independent tester of the operators' commands.

**How it showed.** Eleven times in runs with faults, `change join` did its part and then exited 1, with "the node does not answer". Nothing was lost, and it could be run again.

**Cause.** A node starts afresh from a snapshot, and takes no commands meanwhile. The command handed the change in only once. The test showed a second cause: a node that was two epochs behind the change refused it.

**Fix.** The node waits until its log has the epoch before the change. A node that is closing drops a command, where it might have refused it. While the node's process runs and does not answer, the command tries again, for a minute.

**Test.** `TestJoiningAChangeWaitsForARestoredNode`.

**Cost.** Beside a node that has halted, the command takes that minute to say so.
