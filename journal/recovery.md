# Old disks, the mark, and recovery

**Problem.** A node could help to restart a halted log if its disk remembered signing anything ([restarts](restarts.md)). An
independent review restored five of seven validators from backups, as our guide advised, and found both ways for that to go wrong.

- They came back 25 s before the other two, on disks 30 s old. They revived the log by themselves, and 226 questions got two sealed results.
- Once in 13 restores the log halted for good, with nothing logged: peers showed them prevotes that their disks had forgotten.

An old disk looks just like a current one, so nothing on it can settle this.

## The mark

The signer's record moved out of `data/`, to the file `signed` beside the keys. It has the last step signed, the last four votes, and
whether the key has precommitted a block at that height. It is durable before each signature leaves, which costs a second fsync for each vote. When the log has halted, a node may sign at its height only if:

| its mark says | may it sign? |
|---|---|
| an earlier height | Yes, even on an empty disk. It has nothing to contradict. |
| this height, and no precommit of a block | Yes. It sends its kept votes again, and goes on from them. |
| this height, with such a precommit | Only if replaying the write-ahead log asked for the mark's very last signature. That is so after any plain restart. |
| a later height | No. Blocks exist that it lacks. |
| nothing: the file is lost | No. |

Any later block was signed by over two thirds, whose marks all bar them. So old disks cannot outvote a history that they have forgotten.
A node that is barred says why in its status and its log.

**What a node still cannot tell apart** is a mark that was rolled back with its data, as by a snapshot of the whole machine. While the log runs
that is harmless, since a starting node signs only above its nonce. During a halt such a node counts toward the faulty third, unless a peer
shows it a vote that it forgot. If over two thirds are rolled back whole, they will start a second history, and only the alarm on two seals will tell.

| option | why not |
|---|---|
| only the highest height in the mark | It bars every node that was mid-height in a plain restart, or else lets a backup from that height forget its lock. |
| a second record in `data/`, to compare with the mark | It takes another fsync for each vote, and shows no more than the replay does. |
| have the signer enforce the lock by itself | It would spare a few recoveries, but the locked block may be on no disk, so recovery is needed anyway. |

## Recovery

When a third are barred, the operators run `tallyhall recover`. Each posts its newest block with the commit that proves it. Each signs "go
on from the highest of those, and all that was signed above it before now is void", and refuses if it holds a later block. With over two
thirds of the signatures, each resets its mark. The rest is the ordinary catching up, from the one disk if need be.

We first meant to start a new log, with a new name, at the next height. Every snapshot, anchor and proof of an epoch would then have
had to know of two logs. Keeping the name has one danger: a liar may have kept votes from the history that was given up. Votes carry a signed
time, so a node that took part drops those from before the recovery, and any commit made of them. A node that took no part has no such
guard, and a vote from before a recovery with one from after it can pass for a double signature. That proved too little: a recovery is now [part of the history](bugs/N2-replay-after-recovery.md).

The marks also say whether anything is lost. If any shows a vote two heights above the block, a sealed result may be gone, and the command stops unless it is given `--accept-loss`.
It also stops if no mark is left at all, which [a later review](an-operator-from-the-guide.md) found that it did not.
**But marks cannot show that nothing is lost.** One mark was at first taken as a witness. If its validator had been down, or its whole machine had been
rolled back, the command gave up every later block without a word. We weighed asking for the marks of over two thirds. That covers validators that were down, but
not machines restored from snapshots, which is the likelier mistake. Only someone who watched the network knows when it halted. So the command now always stops
once, shows the block's time and age, and goes on only with `--last-block` and that height. An operator can still confirm without looking.

A store that has outlasted its log, and holds results above the block, is set aside. We do not start from such a store: without its blocks it proves too little.

## Measured

`go test ./internal/order -run RestoresAtRandomInstants -restores 100` cuts the power of a random third or more of 4 or 7 nodes under load,
and gives them backups of random ages. All 100 went on with the history that an intact node had, and no key signed twice. None of them
needed a recovery, since the votes kept in the marks were enough to finish the open height.

`TestASignatureLeavesOnlyOnceItsSignStateIsOnTheDisk` drops all unsynced writes after each of 300 signatures. It fails without the sync of the file, or that of its directory.

The tests in `internal/node/restore_test.go` do the same with real processes and the real command. In one, three of four validators
have lost their data and their marks, and the fourth has pruned its log.

`TALLYHALL_LONG=1 go test ./internal/node -run BackupsUnderLoad -backups 1m -backups-rate 2000` takes backups of a running node one after another, holds each to its seals, and then recovers the network
from the last alone. On a busy machine it took 101,000 questions and 40 backups, and every question ended. CI runs it at a tenth of that rate.
