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

## The path of a block

At full size a node took about 90 ms to apply a block, on one goroutine, and a proposer waits 100 ms. So in the story many answers
missed the next block, and a step doubled. `BenchmarkReplicaAtPeak` (`go test ./internal/lab/sim -run - -bench ReplicaAtPeak
-benchtime 1x -cpu 3`) signs and seals a simulated `peak` at 400 validators, and has one real replica follow 20 s of the story.
Both columns ran side by side, twice, on a busy shared machine. Each has its own log, since the rules changed between them.

| ms a block | `cd42105` | now |
|---|---|---|
| during the vote: inspect on one core, and rehearse | | 26 + 13 |
| from the decision to the duties | 142 | 50 |
| and on to the share | 142 | 58 |
| the apply goroutine, in all | 121 | 80 |
| cores, the store's compactions included | 0.73, without checkpoints | 0.63, with them |

So the wait fell to about a third, but the serial work only to two thirds, and the total by a seventh. Most of the gain is work that moved.

**A block is inspected and rehearsed while it is voted on.** Signatures, decoding, combining seals, looking up new ids, and parsing
arguments and answers change nothing, so they need no decision. A losing proposal wastes that time and no more: a rehearsal does not
search for false shares. Duties then leave straight after the hall, and the share after the root; the store comes last.

**The hall was waiting for memory.** A vote cost 1.2 µs, nearly all in five misses, one after another. Reading a batch's ballots
ahead, one level of pointers at a time (`hall/warm.go`), lets the misses overlap. With a register in place of the map, and no visit to
every open question each block, the hall's 7.5 s of the 20 became 6.2; taking out what can be rehearsed left 4.5. What remains is spread thin.

**Huge pages gained nothing** (`6ebd09c`, removed by `cd42105`). We expected the most from them. With 550 MB of the heap in huge pages
a block took 139 ms, against 138. Probably the host's pages are small, and a virtual machine's TLB holds the smaller of the two. On bare metal they may pay.

**One term a key.** A group of signatures is one large sum, in which the library gives each signature a term for its key. A block's requests
share a key or two, so we add those terms up first (`record/together.go`). Signatures went from 2.2 s of the 20 to 1.6.

**Seats are packed by hand,** which took the encoding of vote records from 1.0 s to 0.7.

**Not done.** Prevotes past the two thirds are about 3% of a core, by arithmetic. Dropping them would let validators that vote twice keep
a neighbour from its majority. Votes could be applied to different ballots on different cores, but a machine's validators all apply the same
block at once, so there are few cores to spare.

## One batch a block

A validator sent about 2.3 batches a block: its share, its reveals a few milliseconds later, and a timed one with the rest. Past 150
validators the timer is longer than the pace, so a timed batch reaches no block that the next answer would not. Records now wait for that
answer, or a second at most, and the outbox holds it for up to 50 ms until both the share and the judge are in. Smaller networks keep the timer.

An answer that is a little late still costs a whole block. So a proposer waits until nine tenths of those who were keeping up have
answered, for at most 0.25 ms a validator (`proposal_wait_seconds`). Liars who answer late can make every block that much slower.

One machine can show neither. In the first run at full size (`7efd32b`, with many other changes), a node's figures in the story were about
1,400 batches a second, down from 3,700; 55 ms to apply a block, down from 90; and a step of 0.29 s, down from 0.45, which is one block.
Proposers seldom had to wait, so that rule has yet to earn its place. A node still used 0.995 cores.

**What is left is mostly the price of a block,** whatever it holds: with no load, and blocks 200 ms apart, a node used 0.6 core. In two profiles
of the story the hall was 19% of the CPU, and consensus another 19%, two thirds of it for checking votes' signatures, most of them one at a time. Then came
batches' and requests' signatures, Pebble, and seals, at about 5% each. Votes could be checked in groups by handing consensus keys that remember,
which means reaching further into CometBFT. A longer pace is simpler: by arithmetic, 50 ms more saves 0.07 core.
