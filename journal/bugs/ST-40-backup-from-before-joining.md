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

## Found by an independent tester of the fix

**A restore into the directory that `init` made still forked the log,** in 4 runs of 4. Two newcomers moved to other machines before they joined, lost those, and restored on the first, which had not rebooted. The mark there was their own key's, and had its witness.
Now `restore` deletes the mark if it restores the keys. If the keys are there, the validator may still have moved away and come back, so it parts the mark from its witness (`order.Unconfirm`), and the node counts as rebooted.
The tests are `TestARestoreDoesNotLeaveAMarkAsItWas`, in `internal/node/home`, and `TestARestoreIntoTheDirectoryThatAValidatorLeftForksNothing`, in `internal/order`.
The cost is that a node whose data was restored helps to restart a halted log only with every member, or on `vouch`.

At first a mark that showed votes was deleted too. Another independent tester showed that `recover` then no longer knew that blocks would be lost, and gave up a paid claim with no `--accept-loss`.
Such a mark is now kept, and only parted from its witness (`TestARestoreKeepsAMarkThatShowsVotes`). That tester also forked the log from a directory that was left, by vouching as the status advised,
and by starting it after `restore` had refused a backup with no data. Both messages now warn of that. They are cases of what is left, below.

**A second `init` in one directory gave the new key a lost mark,** since the first key's was kept. With two founders of four so, the log never began. `init` now always writes the mark.
`TestANewKeyGetsItsOwnMarkBesideAnothers` shows it. `TestJoiningGoesOnAfterACrashInItsLastStep` now repeats `init` with another key, as the command does, also after the mark is written, and compares the mark with that of an unbroken run.

**A newcomer that reboots between `init` and joining can halt a running log,** if the new set needs its vote. With four validators becoming five and one down, that happened in 5 runs of 8, until `vouch`. This is kept as a cost, and the guide says so under "Joining".
Such a directory is the same in every byte as an image from before the ceremony, whose key may have voted since, and to let it vote unasked is the fork above.
To hold the change back until the newcomer's nonce is in a block might spare the halt. That would change how every epoch begins, and was not built.

## Left

A validator that moves leaves its old directory behind, with a witness until that machine reboots. If it is started there again with no `restore`, its old mark is confirmed.
`TestStartingTheDirectoryThatAValidatorLeftForksNothing` does that to two of four, beside one that is behind, and is expected to fail. Both keys signed twice, and the log went on, in 6 runs of 8. The guide now says to delete the old directory.

No rule closes that wholly. If the peer that is behind stopped before the move, then the disks, the memories and all that the three can hear are just as after their processes were killed, and then they must go on unaided.
A node could catch the other cases by doubting its mark once a block shows a later vote of its key. That was not built.
