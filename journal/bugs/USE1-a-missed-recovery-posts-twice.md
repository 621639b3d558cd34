# USE1: a webhook at a node that missed a recovery posted one payout twice

**Found by** a tester of applications.

**How it showed.** One failing event held the cursor back while a later payout went out. A recovery without that node gave the payout up. It was posted again under a new id, with no trouble shown.

**Cause.** A hook waited only if `restore` or `recover` had marked it, and this node ran neither.

**Fix.** The default is turned round. Each hook saves the last recovery that it has come past. When it starts, the node compares that with the log's last one. If they differ and the cursor is from before it, the hook waits for a replay. So a file that is copied back by hand waits too.

`recover` without `--accept-loss` spares its node's hooks, unless they were restored or had missed an earlier recovery. That rested on the operator's `--last-block`, until [HOOK1](HOOK1-a-false-last-block-posts-twice.md).

**Test.** `TestAHookWaitsForItsReplayAfterARecoveryThatItWasNotSpared`.

**Cost.** A node that missed a recovery needs replays even if nothing was lost. `webhooks.json` has one more optional member.
