# ST-40: a backup from before joining gave a key that had voted a clean mark, and the log forked

**Found by** an independent tester of the operator's tools.

**How it showed.** Two newcomers took their backups after `init`, joined, and later lost their disks. Each restored, ran `change join` again as the guide says, and started beside a validator that was behind.
The log went on from that one's height. A final claim got 404, and ended with another payment when it was asked again. Three founders who did the like began a new log at height 1, under the same seal.

**Cause.** The last step of a ceremony wrote the mark of a key that has never voted, and a witness to confirm it, in any directory that had no `keys.json`. But its `founder.json` could be a copy.

**Fix.** `init` writes that mark, as it makes the key, and no ceremony does (`founding/founder.go`). No backup holds it, so a restored key's mark is lost. That holds too for a `founder.json` that was copied by hand,
and for a snapshot whose `signed` was deleted, which a fix in `restore` would have missed. An image from before the ceremony has the mark, but no witness that confirms it.

The mark names its key until that signs, and counts as lost beside any other (`order/mark.go`). Otherwise an old key that is restored into a directory fresh from `init` would take the new key's mark.

**Where else a mark without votes is made.** `recover` makes one, but only for a plan that is dated after its operator came to it, so an old folder makes none. A node makes one when it learns of a recovery
that voids its last vote; a lost mark has no last vote, and stays lost. The lab's clusters make one together with their keys.

**Tests.** `TestJoiningAgainFromABackupMakesNoMark`, in `internal/founding`, for a founder and a newcomer, and `TestTheMarkOfAnUnusedKeyIsNoOtherKeysMark`, in `internal/order`.

**Cost.** A reboot between `init` and the first start now loses the witness, where only one after the ceremony did. If a third of the founders are so, the log begins once all are running, or on `vouch`.
A key that is restored before it ever voted counts as having voted. It votes once the log has added a block without it, and if a third are so, they need `recover`.

**What it does not cover.** A validator that moves leaves its old directory behind, with a witness until that machine reboots. To start the old one again is to run a copy with its `signed`, which the guide forbids.
