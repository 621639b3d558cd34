# The shelf on disk

With an appeal window of days, millions of questions are open at once. The kernel and the books already kept them, with parked hearings,
paid incidents and expired policies, on an ordered key-value *shelf*. But the shelf was a B-tree in memory, and all of it went into every
checkpoint. It had to move to disk and remain replicated state: the same to the byte after any crash, sealed, and safe to take from a peer.

## What the disk holds after a crash

A replay begins at the checkpoint, so it needs the shelf of exactly that height. Only the last of these was built.

| option | why not, or why |
|---|---|
| Write each block through, and keep an undo log | Every deleted question is written a second time. A restart must first undo, and a backup or a donor must see past the newer rows. |
| Versions in the keys | Every read chooses a version, and old ones need a collector of our own. |
| A copy of Pebble's files at each checkpoint | The copy must be of one height, so blocks would wait for a flush. |
| **Keep changes in memory until their checkpoint is saved** | The disk is always one checkpoint's shelf, so there is nothing to undo or to see past. A row that comes and goes between two checkpoints is never hashed. It costs memory, so 96 MB of changes bring the next checkpoint forward. |

The checkpoint's file and the shelf must change together. The file is written under its height, the shelf moves to that height in one
flush, and the file then gets its proper name. A node that starts between the last two steps finishes the renaming. A test cuts the power
before every write of that sequence, and of adopting a peer's shelf.

## Sealing it

A checkpoint's label has the shelf's size and the digest of an LtHash of its rows. It is updated for each changed row, beside later blocks,
at 3.2 µs for a small row and 7.5 µs for one of 3 kB (`go test ./internal/store/shelf -bench Sum`, on a busy machine). An XOR of hashes would
be cheaper, but anyone can solve for rows that give a chosen XOR. A Merkle tree would let a peer's shelf be checked piece by piece, but
questions' ids are random, so each checkpoint would reread and rewrite a large part of the tree.

That choice has a price: **a lie shows only at the end of a transfer**, and a transfer cannot go on with another donor. A liar that
trickles could so waste ten seconds for each 16 MB. The asker therefore first wants 128 MB in that time, and halves its demand after each donor that
falls short. Sums for ranges of keys would let it keep what it has checked. They are the next thing to build if shelves reach tens of gigabytes.

Damage is looked for three times. At the start, the shelf's height and sum must be the checkpoint's, which finds a lost or older
database without reading a row. On each read there are Pebble's checksums, and one of the row's own. The scrub adds up all the rows again. A single row
that is missing or stale behind good checksums is found only by the scrub, or when the node's root differs from the network's.

## What else grew with the open questions

- **Dockets** were copied at every checkpoint, one for each contract with an open answer. A docket now follows its head to the shelf, with its timer.
- **Questions were keyed by id**, so every compaction would have moved them all. They are now in the order of asking, with a small index by id.
- **A list** decoded every shelved question for each page, and gave up after 15 s. It now reads from its cursor, or from one contract's index.
- **Queues** leave deleted rows at their heads, which each block would pass over again. The shelf remembers such gaps.

## Cost as more questions wait

`CGO_ENABLED=0 go test ./internal/node/replica -run - -bench History -benchtime 1x -cpu 6 -timeout 1h`, with `GOGC=200`, once, held to four cores of an
overloaded machine, with the files in its page cache. So the times are long, and only their ratios mean much. The two sizes are measured in turn. In each block
2,000 questions are asked, as many accepted, and as many made final. The target is 1.5 times.

| results, and as many waiting | 100,000 | 10 million | times |
|---|---|---|---|
| heap, Pebble's caches included | 276 MB | 266 MB | 0.96 |
| apply a block, p50 | 481 ms | 538 ms | 1.12 |
| the same, p99 | 901 ms | 1,223 ms | 1.36 |
| restart: open, restore, and replay the blocks since | 5.9 s | 7.7 s | 1.32 |
| read a random old result with its proof, p50 | 164 µs | 267 µs | **1.63** |
| the same, p99 | 303 µs | 840 µs | **2.77** |

Only 100,000 of the waiting questions went through the hall. The rest are made-up rows among them, in the same three tables. We first asked all
ten million for real, which would have taken over an hour. So the questions that end are recent ones, and this does not show what it costs to read
week-old ones from a cold disk. The run was made with 32 MB of changes to a checkpoint, before that became 96 MB.

`BenchmarkFootprint`, in `internal/lab/sim`, has one real replica follow the signed log of a scenario at 400 validators. On the first part of `patient`,
with 339,000 questions on the shelf, it peaked at 1,513 MB, against a collector's target of 1,500 MB. The shelf took 950 bytes of disk for each, a little
too low since the newest were not saved yet. Its reads, writes, sum and saving took about 13% of the replica's time. The run did not reach 600,000 questions or the
closing of their windows, and a whole node also has a judge and a log.

### Measured again

The benchmark had since broken. Checkpoints had come to be saved later, so its first restart began below the blocks that it kept, and it panicked. It now
goes on until a checkpoint is saved, which also gives both sizes the same 34 blocks to replay. This is one run, with 96 MB of changes to a checkpoint, `-cpu 4`
and `GOGC=200`, on a busy machine of 32 cores.

| results, and as many waiting | 100,000 | 10 million | times |
|---|---|---|---|
| heap | 469 MB | 459 MB | 0.98 |
| apply a block, p50 and p99 | 300 and 691 ms | 332 and 723 ms | 1.11 and 1.05 |
| restart | 10.8 s | 12.1 s | 1.12 |
| read an old result, p50 and p99 | 110 and 318 µs | 192 and 1,489 µs | **1.74 and 4.68** |
| disk bytes for a result, and for one that waits | 1,766 and 648 | 1,251 and 582 | |

A profile put a seventh of a block's time in comparing the keys of unsaved rows, each of which was a pointer to follow. The tree now holds the first 16 bytes of each
key. A search among 300,000 rows took 2.1 to 2.7 µs before and 1.3 to 1.7 µs after (`go test ./internal/store/shelf -bench Layer`, three runs of each in turn).

## Shared hearings, and old records

Each question's record holds its hearings, so that it can be verified alone. On 90 s of `book` at 400 validators, where nearly all are shared, a record
has 3,323 bytes. The store now cuts out a hearing that the question joined, and keeps it once for each 256 heights. Parts then expire with those heights, and need
no counting.

| `book`, 164,842 results | disk bytes a result, with its proof, indexes and notices |
|---|---|
| every record whole | 2,703 |
| shared hearings once | 1,217 |

A question that waits on the shelf still has its own copy. Encoding records took 5.6% of a replica's time on that log, so the encoding was left as it is.

With `cold_records`, old records move to compressed files that are written once. They are whole there, so that a file needs no other. Each is held to its
seal when it is read, and no failure of that disk can stop the node.
