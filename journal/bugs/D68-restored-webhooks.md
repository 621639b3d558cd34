# D68: `restore` brought back a webhook that had been removed, or its old URL

**Found by** an independent tester of the operator's tools, on real nodes.

**How it showed.** After a backup, an application removed one webhook and moved another. The node lost its disk and was restored. New private results then went to the removed
receiver and to the old URL, and nobody was told. The same tester saw that a suspended application could set a webhook.

**Cause.** Only the node's own file said which webhooks it had, and a backup may be of any age.

**Fix.** Before a node changes an application's webhooks, it puts a list of them on the log (`record.HookList`): a digest of each name, and one of its settings and secret.
After every start it hears back from the log, and holds the file against that list. A webhook that is the same goes on by itself. One that is not listed is dropped. One that
differs waits where it is, and shows that as its trouble until it is set again. Lists are numbered, so a late one cannot replace a newer, and a file that is newer than a
recovered log is believed. To hold every restored webhook would have been simpler, but would have broken "at least once" for those that nobody had changed.

A suspended application gets 403 when it sets or replays a webhook. It may still remove one, as it may revoke a key: it cannot revoke its last key, and must be able to stop a leak.

**Tests.** `TestARestoredNodePostsNothingToAReceiverThatWasDropped`, `TestAnOldFileIsHeldAgainstTheLedger`, `TestAValidatorListsOnlyItsOwnWebhooksAndNeverGoesBack`
and `TestASuspendedApplicationCanOnlyRemoveItsWebhooks`.

**Cost.** The log has a new kind of request, and the shelf up to 1 KB for each validator and application. A block takes 32 lists of one validator. A change of a webhook waits for
a seal, and one application's changes at a node go one at a time. A node that starts posts nothing until it has heard back from the log. Validators can see how many
webhooks an application has where, and guess their names.

## What the fix broke

An independent tester found three new bugs on real nodes. Each is fixed.

- **A webhook whose last change got 200 was dropped or held at a plain restart.** The client had hung up on a removal or a move, and then set the webhook as it was. That call found its list
  on the log and wrote nothing, and the abandoned list landed after it. Now every change writes a list, and the log takes only the serial that is one above its last. So no list on its way
  has a higher serial than one that has just got in, and the node need remember nothing across a restart. If the abandoned list comes first, the change writes again.
  `TestAChangeThatSucceedsIsTheLastWord`.
- **A thief of a validator's key could list the highest serial,** after which no list could follow, even once the keys were replaced. The same rule mends that. After a recovery that gave lists up,
  a change passes their serials one at a time. `TestAValidatorListsOnlyItsOwnWebhooksAndNeverGoesBack` and `TestARemovalOutranksTheNotesThatARecoveryGaveUp`.
- **A node that restarted while the log stood still posted nothing, and showed no trouble.** It still waits, since its file may be old, but says so after 3 s. `TestAHookThatWaitsForTheLedgerSaysSo`.

A webhook that its receiver removed with a 410 also came back with a backup. The node now lists that too, just after it has removed it. `TestAHookThatItsReceiverRemovedStaysRemoved`.

**Cost.** A call that changes nothing now waits for a seal too. The first change after a recovery takes a seal for each list that was given up, and gets 503 if they take over 15 s, though it keeps its progress.
The log's rule has changed, and no format.

## Left

A change that got 503, or whose caller hung up, may have been listed and not made. Unless a later change of that application's gets 200 at that node, the next start drops the webhook that was
to be removed, or holds the one that was to be moved. `TestAChangeThatFailsStopsNoHook` is marked as expected to fail. A mend would save the new settings before they are listed, and take them up
if the log has them. It was not tried.

If a node stops between a 410 and its list, a backup can bring that webhook back until the next 410. A webhook that was first set after the backup is lost with the disk, as before.
