# ST-40: a backup from before joining gave a key that had voted a clean mark, and the log forked

**Fixed** for backups. A directory that is started again after its `signed` was copied is a [limit](#left).

**Found by** an independent tester of the operator's tools.

**How it showed.** Two newcomers took their backups after `init`, joined, and later lost their disks. Each restored, ran `change join` again as the guide says, and started beside a validator that was behind.
The log went on from that one's height. A final claim got 404, and ended with another payment when it was asked again. Three founders who did the like began a new log at height 1, under the same seal.

**Cause.** The last step of a ceremony wrote the mark of a key that has never voted, and a witness to confirm it, in any directory that had no `keys.json`. But its `founder.json` could be a copy.

**Fix.** `init` writes that mark, as it makes the key, and no ceremony does (`founding/founder.go`). No backup holds it, so a restored key's mark is lost. That holds too for a `founder.json` that was copied by hand,
and for a snapshot whose `signed` was deleted, which a fix in `restore` would have missed. An image from before the ceremony has the mark, but no witness that confirms it.

The mark names its key until that signs, and counts as lost beside any other (`order/sign_state.go`). Otherwise an old key that is restored into a directory fresh from `init` would take the new key's mark.

**Where else a mark without votes is made.** `recover` makes one, but only for a plan that is dated after its operator came to it, so an old folder makes none. A node makes one when it learns of a recovery
that voids its last vote; a lost mark has no last vote, and stays lost. The lab's clusters make one together with their keys.

**Tests.** `TestJoiningAgainFromABackupMakesNoMark`, in `internal/founding`, for a founder and a newcomer, and `TestTheSignStateOfAnUnusedKeyIsNoOtherKeysSignState`, in `internal/order`.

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
`TestANewKeyGetsItsOwnSignStateBesideAnothers` shows it. `TestJoiningGoesOnAfterACrashInItsLastStep` now repeats `init` with another key, as the command does, also after the mark is written, and compares the mark with that of an unbroken run.

**A newcomer that reboots between `init` and joining can halt a running log,** if the new set needs its vote. With four validators becoming five and one down, that happened in 5 runs of 8, until `vouch`. This is kept as a cost, and the guide says so under "Joining".
Such a directory is the same in every byte as an image from before the ceremony, whose key may have voted since, and to let it vote unasked is the fork above.
To hold the change back until the newcomer's nonce is in a block might spare the halt. That would change how every epoch begins, and was not built.

## The directory that a validator has left

A validator that moves leaves its old directory behind, with a witness until that machine reboots. If it was started there again with no `restore`, its old mark was confirmed.
With two of four so, beside one that was behind, both keys signed twice and the log went on, in 6 runs of 8. On four real processes, a final claim then got 404.

**Fix.** A mark is now *outdated* by either of two signs (`order/sign_outdated.go`). Its node then counts as rebooted, also after a restart, and refuses `vouch`. That ends when it next signs, above its own nonce or in step with every member.

- A commit, or a peer at the open height, shows a vote of its key that is later than the mark.
- A block holds a nonce that its key made with another mark, since this one was last cleared. For that, each mark that takes the place of a lost one draws a number, and nonces name it.

Votes alone would miss a key that the commits happen to leave out. But a restored key signs only above a block that holds its nonce, so the old directory must take that block before it comes to any height at which the key has signed.

Both signs are signatures of the key itself, and are checked. A liar can repeat old ones, but a mark accounts for every vote up to its last, every nonce of its own, every nonce from before it was cleared, and all from before a recovery.
So a node that was only killed is never outdated. One that is outdated still votes as soon as the running log holds its nonce.

The same four processes now stay halted, and refuse `vouch`. Once the fourth is back they go on by themselves, with the claim as it was.

**Tests.** `TestStartingTheDirectoryThatAValidatorLeftForksNothing`, `TestTheDirectoryThatAValidatorLeftWaitsForEveryMember`, `TestOnlyWhatASignStateCannotAccountForOutdatesIt` and `TestAnOutdatedSignStateSignsOnlyOnceItsNonceIsInABlock`, in `internal/order`.

**Cost.** The mark has three more fields, and half of a nonce's random bytes now name its mark. If a halted log needs an outdated node while a validator stays away, it takes `recover`, where a restart or `vouch` was enough.
That goes too for an old image whose later votes are in the blocks, and for an original that a second node has displaced, even if that one never voted.

An independent tester of this fix saw such a node blame a reboot, and advise the `vouch` that it refuses. Its status now names `recover`: `TestANodeWhoseKeyHasRunElsewhereNamesTheWayOut`, in `internal/node`.

## Left

A key can come to vote elsewhere with no nonce of another mark: if its `signed` was copied, which the guide forbids, or if a recovery gave it a new one. Then only a later vote, or a block from after the recovery, warns the old directory.
And a node that skips the nonce's block, because its peers have pruned that, has only the votes in the commits that follow.

## How it ended

**Two worlds.** A, B and C of four are stopped, and later started, while D is away. In one world that is all. In the other, copies of A's and B's marks have meanwhile decided a block with D.
The three have the same disks and memories in both, and hear the same. In the first they must go on unaided, and in the second that forks the log. It takes two such directories of four, which is over the faulty third.

**What is safe.** One of four forks nothing: `TestOneMachineOfFourThatLacksItsKeysVotesForksNothing`. Nodes that do see two histories halt: `TestNodesFindASecondHistoryByThemselves`. The guide says to delete the old directory.
