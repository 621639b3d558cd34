# Restarts: never sign twice, even from an old disk

> The nonce stays. The exception for a halted log proved unsafe, and [recovery](recovery.md) has what replaced it.

**Problem.** A third of liars plus one honest node that signs twice can fork the log. A record of the last signature
stops that only while the disk is current, and an old disk looks intact.

**A crash.** Blocks, consensus's notes on the open height, and the last signature share one Pebble log. It is synced
before a signed message leaves the node, and at no other time. The newest block may therefore be lost, even everywhere
at once, but two thirds have durably locked on it and decide it again. Readers see only that `Head` stepped back.

**An old or empty disk.** A starting node offers a signed nonce, and signs only above the block that holds it. Until
then it follows the log and relays votes. If the earlier run is still alive, it reads the same block and stops with
`ErrDisplaced`, so twins hand over at one height and never overlap. A nonce names the newest block that its maker had
seen, so replaying an old one displaces nobody.

**The exception.** When a third are waiting for their nonces, no block can come. A node may then sign at *one* height,
if all of these hold:

1. the round has stood still for a second beyond its timeouts, or the height for 20 s;
2. over two thirds of the validators, asked directly since then, say that they are at that same height;
3. its disk remembers signing something;
4. no peer has shown it a vote under its own key, at that height, that the disk does not remember.

**During the exception, a node with a rolled-back disk, or a twin with a copied one, counts toward the faulty third.**
An empty disk never gets it, so a log that needs a wiped node's vote stays halted until an intact node returns. We tried it on
`dev`: with 3 of 7 wiped, no block came in 45 s. Giving one or all three a copy of their data from 4 s before the crash restarted the log, four times of four.

**The first start** looks like a wiped disk, so founding calls `order.Found`, which leaves a mark. The mark replaces
conditions 1 and 3, for height 1 only. A disk restored to its founding image is thus as good as empty on any log that
has begun. The cost: a validator that has never voted cannot help revive a halted log. A
[newcomer](changing-the-log.md) has the same mark, for the first height of its epoch. For a newcomer it also replaces condition 3
at any height, so its disk as it began counts as rolled back, and not as empty.

**Options not taken.** Waiting a fixed time before signing trusts a clock. Allowing the exception only at the height
where the disk left off is narrower, but halts for good when a node that has been down for long returns to complete a
quorum. CometBFT asks for each vote once, so merely refusing to sign would leave the round stuck after the exception
opens; the signer keeps the refused votes and casts them then.

**Measured** in one process with disks in memory, on a shared machine:

| event | until an entry is on the log, or as said |
|---|---|
| all 4 lose power amid the votes (5 times) | 1.4 s four times, 2.8 s once |
| all 40 lose power | 2.8 s |
| 1 of 40 is wiped, 227 small blocks behind | 0.9 s until it may vote |
| 2 against 2 heals after 3 s of silence | 0.4 s |
| 2 of 7 rejoin after 3 s of silence | 0.2 s |

Seven real processes on real disks, all killed with `kill -9` under load four times, voted again 1.5 s after the last start.

The tests in `internal/order/restart_test.go` drop none, some or all of the unsynced writes, and fail if a key ever
votes two ways. They crash at random instants, and have not met real power loss. `disk_test.go` cuts the power, and
fills the disk, at each write in turn. A failure to create Pebble's next log file used to end the process with an
unclear message; now Pebble never sees a failed write (`disk_fuse.go`), and the log stops with the disk's error.

Pruning, and joining a pruned log, are in [snapshots](snapshots.md).

## A judge's memory of what it has said

A node that falls behind is handed its duties again, so a judge remembers the ballots that it has spoken on
([independent check](independent-check.md)). At first it forgot each after 5 to 10 minutes of the hall's clock. A halted log
does not move that clock. But a ballot stays open for longer if its contract waits for quiet, or its network has a long
`outage_limit`, and a validator that is cut off meanwhile still has its first word in its outbox. Reading the code showed this,
not a run. In the story `handed_again` the judge then proposed twice and committed twice, which would convict it.

| forget a ballot | |
|---|---|
| after a longer time | `quiet` may be a day, and `outage_limit` has no bound |
| when the hall says to reveal or let go | leaks: a leader whose proposal landed hears neither, nor does a lagging node hear of reveals |
| the same, and else the oldest of 65,536 | **chosen.** It errs only if a record is still on its way after that many later ones |

Dissents that wait for their reveal are now kept in the same place. They had leaked in the same way.
