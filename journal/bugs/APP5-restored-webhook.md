# APP5: after a recovery, a webhook posted one payout twice

**Found by** a tester of the clients.

**How it showed.** All disks came back from backups. The claim was sent again, and its payout came under a new id, with no trouble shown.

**Cause.** A hook waited only if its cursor was at a lost result. A backup's cursor is from before those.

**Fix.** `restore` and `recover --accept-loss` mark each cursor as doubted. Once the node has heard from the log, a doubted cursor from before an unplanned recovery waits for a replay. Any other loses its mark.

A mark from `restore` alone would not do: one failing event holds a cursor back while other contracts' results go out.
A file that is copied back by hand, at a node that takes no part in the recovery, gets no mark. [USE1](USE1-a-missed-recovery-posts-twice.md) mended that.

**Tests.** `TestARestoredWebhookWaitsAfterARecovery` and `TestADoubtedHookWaitsForItsReplayOnlyAfterARecovery`.

**Cost.** Such hooks need a replay even if nothing of theirs was lost, since no disk can show that. `webhooks.json` has one more optional member.
