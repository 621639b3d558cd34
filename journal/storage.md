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

The benchmark has since gained waiting questions and lost its reads over HTTP; [the shelf](shelf.md#cost-as-more-questions-wait) has its present figures.

`CGO_ENABLED=0 go test ./internal/node/replica -run - -bench History -benchtime 1x -cpu 2 -timeout 1h` measures the two
sizes in turn. The history is made up: 250 results a height, each with a 2.4 kB vote record of which a third does not
compress. Each store gains 260,000 results as it is measured. Two runs, on a shared machine with the files in its page cache;
the target is 1.5 times.

| | 100,000 results | 10 million | times | in the second run |
|---|---|---|---|---|
| heap, Pebble's cache included | 81 MB | 81 MB | 1.00 | 0.99 |
| apply a block of 250 questions, p50 | 7.1 ms | 7.8 ms | 1.10 | 1.10 |
| the same, p99 | 18.0 ms | 18.1 ms | 1.00 | 1.09 |
| restart: open, restore, and replay the blocks since | 256 ms | 359 ms | 1.40 | 1.02 |
| read a random old result with its proof, p50 | 157 µs | 255 µs | **1.63** | 1.41 |
| the same, p99 | 445 µs | 735 µs | **1.65** | **1.69** |
| the same over HTTP on loopback, p50 | 533 µs | 751 µs | 1.41 | **1.61** |
| the same, p99 | 1,485 µs | 1,885 µs | 1.27 | 1.38 |
| disk a question | 1,231 B | 1,233 B | | |

**The benchmark had hidden a cliff.** Its made-up history left the index by contract empty. With that filled, at 10 million a block
took **11 times** as long to apply, a restart 5.8 times, and a read 18 times at p99. That index's keys are so short that a table's bloom
filter had several megabytes. Pebble reads a filter whole, and these kept falling out of its cache, at 5 ms a time. Now only ids go
in the filters. Those would outgrow the cache too, so past 17 million results the lowest level's are not used, and a lookup reads a
block or two instead. That path has a test, but has not been timed at its size. In one earlier run after the fix, one restart of five
took 4.1 s; we did not find why.

**Reads sit on the target, and not safely under it.** Three more runs, on stores that were kept, gave 1.47, 1.63 and 1.53 at p50,
and 1.47, 1.36 and 1.45 over HTTP. Reading with nothing being written, the two sizes closely in turn, gave 1.65 to 1.76. So the
earlier 1.61 was no accident, and the gap is about 100 µs, spread over every step:

| µs at p50, and blocks that miss the cache | 100,000 | 10 million |
|---|---|---|
| id | 8, 0.8 | 26, 1.0 |
| result | 9, 0.8 | 26, 1.0 |
| seal | 3, 0 | 9, 0 |
| leaves and tree | 113, 0.1 | 150, 1.0 |
| vote record | 18, 0.9 | 38, 1.9 |

A lookup passes through five of Pebble's levels, which costs 6 µs more even with every block cached. There are 2.3 more misses.
And at 100,000 a third of the trees are still in memory. Keeping the trees' upper nodes would make every old read far quicker, and the
ratio worse. We tried reading the rest on a second goroutine while the tree is built (`a72eac4`, removed in `f0d5b1e`). The ratio
fell from 1.69 to 1.60, but only because both sizes took 50 to 80 µs longer. What would be flat is a file of results and records that is only
appended to, with offsets in the index by id; that needs its own account of crashes, and we did not think 100 µs worth it.

The first version took 2.2 times as long to apply a block, 2.5 times to read (8.8 at p99), and 138 against 19 ms to open.
We had believed that a lookup for a new question ends at a bloom filter, but Pebble's `Get` skips the filters of its
lowest level, where most ids are. And tables that need no merging kept their first size, so there were 5,586 of them,
against 1,000 that may be open. Larger tables cured that, but two things still grew: opening Pebble, from 4 to 12 ms, and
writing a result with its compactions, from 18 to 41 µs. Cutting tables at every border between our kinds of key wrote
faster (26 µs), but left 6,000 small files, and made restarts 4.7 times slower. There is now one cut, before the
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
