# ST-62: a founder that starts late cannot restart the log

**A limit.** It cannot be told from an old disk, which must not vote. See [how it ended](#how-it-ended).

**Found by** an independent tester of the operator's tools.

**How it showed.** Three founders of four ran. One was killed, and the fourth then started for the first time, with an intact disk and no reboot. The log stayed halted with three of four running, and `vouch` was refused.
The same goes for a validator that first starts after a recovery when another has died. The log goes on when the dead node is back, or after `recover`. Nothing that was acknowledged is lost.

**Cause.** A mark with no vote helps to restart the log only at its first height (`order/sign.go`, `doubt`). At any later one it may be from an image of the founding, whose key has voted since.

**What was tried.** Such a mark was let through if its witness confirmed it, its node had read every block since that first height, and none held a vote or a nonce of its key.
The late founder then restarted the log, and the tests of empty disks still passed.

But an old image then forked the log. Take four validators: the late founder A, the honest B and C, and a liar L. C is down.
1. A starts, and decides a block with B and L.
2. A's machine is put back, with its memory, to before that start. B is cut off, and C returns. L forgets the block too.
3. A, C and L decide another block at that height.

That was staged, and gave two blocks. So the change was not kept.

**No rule tells the two apart.** In step 3, A's disk, its memory and all that it hears are those of a founder that starts late while B is down. A rule that lets one vote lets the other.
The same holds for a directory that was left with its witness, if a copy of its `signed` has voted and no block shows that.
These are the open cases of [ST-7](ST-7-old-image.md#left) and [ST-40](ST-40-backup-from-before-joining.md#left), which a validator that has voted is exposed to already. The change would have added to them every image
from before a first start, to spare a halt that has a way out. To take `vouch` from such a node would rest on its operator's word alone, and was not built.

**The one-line cure forks the log with one liar of four.** It lets such a mark vote whenever it is confirmed: `height != from && !s.confirmed`. The argument for it was that the fork above has two faulty validators, since A loses its memory.
But A need only lose its disk. The witness of an unused mark is written by `init`, and a node that keeps its own elsewhere never changes that one. That is so under another user, in a container, or with `TALLYHALL_WITNESS_DIR` set for the service alone.

| attack, on the log's own rig | with the cure |
|---|---|
| A starts with its witness elsewhere, is cleared by its nonce, and decides a block with B and L. Its disk goes back to the founding, and it is started as `init` was. | two blocks, in 6 runs of 6 |
| The same, but A's operator vouches for it, truly, before it has caught up. It restarts a halted log, so no earlier block holds its nonce. | two blocks, in 6 runs of 6 |
| The tests of empty disks, of old images with one witness or none, and of directories that a validator has left | they pass |

So the cure was not kept. To bar a mark whose key has a nonce in some block would stop the first attack, but not the second.
To refuse a vouched mark too would leave a key that has voted at the first height, with no vote or nonce in any block. That one was not staged.
In each, A's disk, its witness and all that it hears can be those of a late founder.

## How it ended

As a limit. Take four validators, of which B is off. A, C and L are running, and each says that its newest block is 10. A's mark shows no vote.

| | a late founder | an old image |
|---|---|---|
| what happened | A has never run. Nobody has decided block 11. | While C was off, A decided block 11 with B and L, and B served it. Then A's disk went back to the founding. |
| who lies | nobody | L, which denies block 11 |
| the right answer | A votes, and the log goes on. | A waits, or there are two blocks 11. |

A and C have the same disks in both, and hear the same messages. Only B's disk differs, and B is off. A's witness is the same too: there is none after a reboot, and otherwise it is the one that `init` wrote, which a run in a container
or under another user does not touch. The second world has one liar of four and one old disk, which the log promises to survive. So A waits in both.

Two things tell the worlds apart, and each ends the wait: B comes back, or the operators give their word with `recover`.

**Tests,** in `internal/order`. `TestAHaltedLogDoesNotCountAFounderThatStartsLate` is the first world: A signs nothing and says why, and after either way out the log goes on with every block.
`TestAnImageOfTheFoundingDoesNotReviveTheLogOnTheFoundingsRollbackGuard` is the second, and fails with the one-line cure.
