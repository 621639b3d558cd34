# Storage: nothing is synced but the checkpoint

**Problem.** Every node stores every result, 2,500 a second at the peak, and must survive a power loss at any instant.

**Choice.** The log is already durable, and everything in the store follows from it. So the store has no write-ahead log
and syncs nothing as it goes. One rule remains: flush Pebble, then rename the checkpoint into place. A restart restores
the checkpoint and replays the log, which writes the same bytes again. We did not build the alternative, a synced write
of the hall's changes after each block: it puts a disk's latency before every duty, and needs a second description of the
hall's state.

- Results are keyed by their sequence number, so they arrive in key order, and a small index by id points at them.
- Vote records have a table of their own, by height, so `keep_records` is one range deletion. Results stay for good.
- Proofs are not stored, only each height's leaves and seal. The trees of the last 128 heights stay in memory.
- The checkpoint is a file of its own, since it is large and soon replaced.
- Checkpoints follow the hall's clock, so all nodes take them at the same heights and their digest is sealed. A node
  whose hall has silently gone wrong therefore stops soon after, and never saves that state.

## Checkpoints without a stall

All nodes used to encode the checkpoint between the same two blocks, so every open question waited for it. Encoding on
several cores would gain little where a node has two, and nearly every open question changes within a minute, so there
is little to cache. Now the hall only copies what later blocks can change (`Hall.Freeze`), after the block's duties have
gone out. Encoding and hashing run beside the next blocks, and the digest becomes a leaf a sixth of an interval later.
The hall's stories check after every block that nothing shared with the copy was written to.

| on a busy shared machine | on the block path | all of it | size |
|---|---|---|---|
| 40,000 contracts, 17,600 open questions without votes, before (one core) | 188 ms | 188 ms | 11.9 MB |
| the same, now (`go test ./internal/node/replica -run - -bench Checkpoint -cpu 2`) | 32 ms | 132 ms | 11.1 MB |
| `peak` in sim at 100 validators, about 8,000 open with votes, median of 6 (the worst took 155 ms to copy) | 29 ms | 140 ms | 14 MB |

The full peak has about four times as many questions, and was not measured.

## Cost as history grows

`CGO_ENABLED=0 go test ./internal/node/replica -run - -bench History -benchtime 1x -cpu 2 -timeout 1h` measures the two
sizes in turn. The history is made up: 250 results a height, each with a 2.4 kB vote record of which a third does not
compress. One run, before the index by contract was added, on a shared machine with the files in its page cache; the target is 1.5 times.

| | 100,000 results | 10 million | times |
|---|---|---|---|
| heap, Pebble's cache included | 81 MB | 83 MB | 1.02 |
| apply a block of 250 questions, p50 | 10.5 ms | 12.9 ms | 1.23 |
| the same, p99 | 23.8 ms | 22.6 ms | 0.95 |
| restart: open, restore, and replay the blocks since | 405 ms | 413 ms | 1.02 |
| read a random old result with its proof, p50 | 161 µs | 259 µs | **1.61** |
| the same, p99 | 471 µs | 721 µs | **1.53** |
| disk a question | 1,218 B | 1,218 B | |

**Reads miss the target**, by about 20 µs. At 100,000 a third of the trees and much of the store fit in the caches.

The first version took 2.2 times as long to apply a block, 2.5 times to read (8.8 at p99), and 138 against 19 ms to open.
We had believed that a lookup for a new question ends at a bloom filter, but Pebble's `Get` skips the filters of its
lowest level, where most ids are. And tables that need no merging kept their first size, so there were 5,586 of them,
against 1,000 that may be open. Larger tables cured that, but two things still grew: opening Pebble, from 4 to 12 ms, and
writing a result with its compactions, from 18 to 41 µs. Cutting tables at every border between our kinds of key wrote
faster (26 µs), but left 6,000 small files, and made restarts 4.7 times slower. The table above is of one cut, before the
vote records; opening and writing were not timed apart for it.

## Crashes

**After a crash the store may be ahead of the checkpoint.** It then holds results that the restored hall still thinks
open. They are true, and may be served; but the hall must not take a replayed question for a repeat, so it ignores
archive entries at or above the block that it is applying.

**Tests.** `store` loses power before each write to its disk in turn, keeping none or half of what was not synced.
`replica` loses it after each block, and must reach the same roots and the same bytes. `node` kills, wipes and rolls back
real processes. Pebble retries a failed flush for ever, so the store turns its first background error into the end of the
node; after that even a read fails, because "not found" would be a guess.

Pruning and catching up from peers are in [snapshots](snapshots.md).

**A power loss at the wrong instant.** The store's power-loss test failed in 2 runs of 60. Pebble makes a manifest and the
marker that names it before it syncs their directory, so a crash could keep the marker alone. `pebblefs` now syncs in
between, for the log as well.

**A corrupt table.** The hall looks in the store in the middle of a block, to tell a repeat from a new question, and that
lookup could only panic: exit code 2, and a stack trace. Returning an error instead would leave half a block, built on a guess,
for the API to read while the node wound down; and keeping the hall locked would hang the winding down. So it now logs the
store's message and exits with 1 on the spot, which is as safe as any crash. The test damages a real node's tables; before
the change it panicked in 3 runs of 4. It then removes the store, as the message says, and the node rebuilds it.
