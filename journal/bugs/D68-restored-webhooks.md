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

A webhook that its receiver removed with a 410 also came back with a backup. The node now lists that too. `TestAHookThatItsReceiverRemovedStaysRemoved`.

**Cost.** A call that changes nothing now waits for a seal too. The first change after a recovery takes a seal for each list that was given up, and gets 503 if they take over 15 s, though it keeps its progress.
The log's rule has changed, and no format.

## A change in doubt

**How it showed.** A change that got 503, or whose caller hung up, could be listed and not made. The next start, perhaps weeks later, then dropped the webhook that was to be removed, or held the one
that was to be moved. And if a node stopped between a 410 and its list, it never wrote that list, so any earlier backup could bring the webhook back.

**Cause.** What the node still owed the log, or had yet to learn from it, was only in its memory.

**Fix.** Both are now in the file. A change of a webhook is saved as pending before its list is sent, and the log decides it: once that has reached the list's serial, the change is made if it is
listed, and otherwise never. A 410 marks the webhook as gone. It then posts nothing, and leaves the file only when the log no longer lists it. At its start, and every second, a node that has either
writes a list of its webhooks as they are, which ends the doubt. A webhook has one pending change at most, so a second first waits for such a list.

To undo every change that failed would be unsafe. A backup from the middle of a change that then succeeded looks the same, and would post to the old URL.

**Tests.** `TestAChangeThatFailsStopsNoHook`, `TestTheLedgerDecidesAChangeThatFailed`, `TestARemovalThatFailedIsMadeAtOnceOrNever`, `TestABackupFromTheMiddleOfAChangePostsToNoOldURL` and
`TestAStopJustAfterA410ForgetsNothing`. On real nodes, a client hung up on about thirty moves, and the node was killed four times. Every webhook went on, at its old URL or its new one.

**Cost.** `webhooks.json` has two optional members more, and older files are still read. A change of an existing webhook saves it twice. One that follows a change in doubt may wait for two seals.
A webhook is listed for a second and a seal after its 410, and takes up its room until then.

## Set or replayed just after a 410

**How it showed.** The fix above caused this, and an independent tester found it on real nodes. A webhook that was set 0.1 s after its 410, with `after` at 0, got 200 and kept the removed one's cursor.
One of nine results came. A replay at that moment got 200 and sent nothing.

**Cause.** Both calls took a webhook that was gone, and still in the file, for a live one.

**Fix.** A replay finds no such webhook. A call that sets its name first has the log take the removal, and then makes a new one. A move whose list was sent before the 410, and gets in, still keeps the cursor.

**Tests.** `TestAHookThatIsSetJustAfterIts410IsNew` and `TestAHookCannotBeReplayedJustAfterIts410`. The helper `goesOn` had come to ignore its first check, and so passed a removed webhook that was let go on. It heeds that again.

**Cost.** Such a call waits for two seals.

## What no node can know

If the disk is lost before the log has heard of a 410, no trace of that reply is left, just as if it had been lost on its way. The restored webhook posts again, and its receiver answers 410 again.
The node had not yet shown it as removed. A webhook that was first set after the backup is lost with the disk, as before.
