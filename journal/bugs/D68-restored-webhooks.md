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

**Left.** A webhook that was first set after the backup is lost with the disk, as before. One that its receiver removed with a 410 comes back, until it gets the next 410.
A change that got 503 may have been listed: if it is never sent again, the next start drops or holds that webhook.
