# Storage: nothing is synced but the checkpoint

**Problem.** Every node stores every result, 2,500 a second at the peak, and must survive a power loss at any instant.

**Choice.** The log is already durable, and everything in the store follows from it. So the store has no write-ahead log
and syncs nothing as it goes. One rule remains: flush Pebble, then rename the checkpoint into place. A restart restores
the checkpoint and replays the log, which writes the same bytes again. We did not build the alternative, a synced write
of the hall's changes after each block: it puts a disk's latency before every duty, and needs a second description of the
hall's state.

- Results are keyed by their sequence number, so the large values arrive in key order. Two small indexes, by id and by
  contract and position, point at them. Nearly every lookup by id is for a new question, and ends at a bloom filter.
- Proofs are not stored, only each height's leaves and seal. The trees of the last 128 heights stay in memory.
- The checkpoint is a file of its own, since it is large and soon replaced.
- Checkpoints follow the hall's clock, so all nodes take them at the same heights and their digest is sealed. A node
  whose hall has silently gone wrong therefore stops within one interval.

Measured on one core of a busy shared machine:

| | | command |
|---|---|---|
| a lookup and a 2 kB result (half of it compressible), 600,000 times, compactions included | 47 µs and 3.0 kB written each | `go test ./internal/store -run - -bench . -benchtime 600000x -cpu 1` |
| encoding and hashing a checkpoint of 40,000 contracts and 17,600 open questions without votes | 188 ms, 11.9 MB | `go test ./internal/node/replica -run - -bench . -cpu 1` |

**After a crash the store may be ahead of the checkpoint.** It then holds results that the restored hall still thinks
open. They are true, and may be served; but the hall must not take a replayed question for a repeat, so it ignores
archive entries at or above the block that it is applying.

**Tests.** `store` loses power before each write to its disk in turn, keeping none or half of what was not synced.
`replica` loses it after each block, and must reach the same roots and the same bytes. `node` kills, wipes and rolls back
real processes. Pebble retries a failed flush for ever, so the store turns its first background error into the end of the
node; after that even a read fails, because "not found" would be a guess.

**Not done.** The checkpoint is encoded between two blocks, at all nodes at once, so every open question waits for it;
with votes it will be several times the size above. The log is never pruned and checkpoints are never sent to peers: a
node with an empty disk replays from block 1, and disks grow with history. The sealed digests are there for that.

**A power loss at the wrong instant.** The store's power-loss test failed in 2 runs of 60. Pebble makes a manifest and the
marker that names it before it syncs their directory, so a crash could keep the marker alone. `pebblefs` now syncs in
between, for the log as well.
