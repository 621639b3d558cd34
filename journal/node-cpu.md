# What a validator spends outside the hall

The first run of `peak` on 400 validators (80 machines of 8 cores) ran out of CPU, at 1.0 to 1.4 cores each. A node saw
about 2,100 batches, 2,300 requests and 80,000 votes a second. In its profile, Ed25519 took 25%, consensus 12%, the
collector 12% and Pebble's flushes and compactions 4%. Except for that profile, the numbers here are from Go benchmarks
and small runs on one busy machine. None of the changes had been run at full size when this was written.

## Signatures (`go test -bench Signatures ./internal/record`)

| µs a signature, in a group of 256 | |
|---|---|
| standard library | 55 |
| curve25519-voi, one at a time, key expanded | 49 |
| together | 17 |
| together, with one forged | 51 |

So a forger can at most bring back the old cost. Changing the library alone would have gained little. Grouping is safe
only if it never changes a verdict, since nodes group differently: everything checks by ZIP 215, through `record`, and
a test has a signature on which other rules disagree. ZIP 215 allows keys for which anybody can sign, so we refuse those.

## The encoding of a batch (`-bench Peek`)

A usual batch (20 commits, 20 reveals, a request, a proposal and a share) was 1,327 bytes of CBOR and took 32 µs to
read, including the re-encoding that refused nulls. Packed by hand it is 1,059 bytes and takes 3.7 µs. A seat's commit
and reveal went from 48 bytes to 36, of which 32 are the commitment and the salt. `peak` at 10 validators for 40 s went
from 1,516 bytes a question to 1,369; at that size there are nine batches a question, so signatures weigh most.

**800 bytes a question is out of reach by encoding.** Measured under CBOR, a request and a proposal were 141 bytes each.
By arithmetic, at 400 validators and 20 seats, votes are 720, those two 270, batches' signatures 70 and seal shares 35:
about 1,100. It would take 12 seats, or shorter commitments. We did not try compression: a batch holds about one request
and one proposal, and nearly half of a request is its signature. Decoding copies, so an open question keeps no block in memory.

## Consensus (`-bench DebugLine ./internal/order`)

22% of all allocation was a debug line: after each prevote CometBFT draws who has voted, a character at a time. Only its
own gossip reads that bitmap, so we set it to nil: 50 µs and 24 kB a prevote became 2 µs and 192 bytes.

What is left is mostly signatures. Consensus checks each of 800 votes a block alone, and the precommits again in the next
block. Checking them in groups first would need a way to tell consensus so, and it offers none.

## The collector

A node now lets its heap grow by 400% between collections, under a soft limit of 1.5 GB, unless `GOGC` or `GOMEMLIMIT` is set.
The profiled node held 490 MB, so by arithmetic it collects half as often for the same allocation. The limit yields to 1.5 times
the live heap, because a node that thrashes is worse than one that is large. At 10 validators, the largest process grew from
178 MB to 269 MB, and CPU stayed at 0.29 cores: a network that small shows none of the gains here.

## The disks (`-bench Disk ./internal/order`, `-bench Peak ./internal/store`)

| the log, a block of 1 MB | bytes written for each | CPU, ms | wait p50, p99, ms |
|---|---|---|---|
| before | 4.1 | 12 | 6.5, 20 to 25 |
| uncompressed, each table kept apart | 4.1 | 18 (while profiled) | 6.9, 22 |
| uncompressed, values in their own files | 3.1 | 12 to 13 | 6.7, 21 to 23 |
| and write buffers reused (chosen) | 3.1 | 9 | 4.8, 13 |

A block is still written as notes, as a block, and in a flush. Plain segment files could write it once, but would save under
2% of a core. In the store, keeping each table in its own files cut a result from 2,660 bytes written and 41 µs to
about 2,000 and 36. Each node draws its own memtable sizes, so they no longer flush together.

We suspected flushes of the stall from 13 s to 20 s, and were probably wrong. The machine waited on its disk for 0.1% of a
later sample, while in those seconds applying took 2.6 s and memory grew by 170 MB; and the heap profile shows
a checkpoint, which all nodes then encoded on the path of a block. That is inference, since nothing recorded the cause. Next time
`failed_rounds_total`, `log_sync_seconds`, `log_store_seconds`, `block_interval_seconds` and `block_bytes` will.
