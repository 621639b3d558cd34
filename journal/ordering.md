# Ordering: CometBFT's consensus, without the rest of its node

> The choice was made again at 400 validators, against a tuned stock node: see [stock or ours](stock-or-ours.md). Gossip, offers and the disk have changed since: see [a cheaper log](cheaper-log.md).

**Problem.** A claim takes 6 to 14 steps on the log, so the time from `Append` to `Block` is the product's main cost.
The design's own trial of a stock CometBFT node took about 1 s a step at 400 validators. Its source shows where time
goes that consensus does not need: each hop polls and then waits for a flush timer; every vote is announced to every
peer; entries are flooded and then flooded again inside a block; duplicates are written to disk; and a block costs
about ten fsyncs.

**Choice.** Keep what safety rests on, unmodified: the consensus state machine, block validation and commit
verification. Supply the rest (`internal/order`):

| part | what it does |
|---|---|
| gossip | pushes each vote once, as soon as it is checked, to peers not known to have it; 6 peers, TLS 1.3 |
| courier | takes an entry straight to the proposers of this turn and the next, each turn until it lands |
| disk | one Pebble store; one fsync for each message that the node signs, so two a block |
| state | none stored: it follows from the newest block and the [chain of epochs](changing-the-log.md) |
| catch-up | pulls decided blocks while consensus keeps running |

The price is about 3,200 lines of ours, and `comet_seam.go`, which reaches three private fields of CometBFT by reflection.
An upgrade of CometBFT needs that file checked.

**Measured** on one shared 32-core machine, one run each. Forty processes, 1 MB/s, four entries a second from each:

| | between blocks | Append to Block, p50 / worst | CPU a block a node |
|---|---|---|---|
| stock node, the design's settings (commit timeout 50 ms) | 249 ms | 375 / 786 ms | 76 ms |
| ours (pace 100 ms) | 177 ms | 168 / 285 ms | 26 ms |

In one process, on real disks, for 6 s each (`go test -run '^$' -bench Latency -benchtime 6x ./internal/order`):

| validators | load | between blocks | p50 / p99 | cores a node |
|---|---|---|---|---|
| 7 | 0.2 MB/s | 113 ms | 66 / 121 ms | 0.09 |
| 40 | 0.2 MB/s | 137 ms | 102 / 176 ms | 0.10 |
| 40 | 2 MB/s | 167 ms | 146 / 325 ms | 0.13 |
| 40, one dead | 0.2 MB/s | 137 ms | 100 / 179 ms | 0.10 |
| 40, 13 dead | 0.2 MB/s | 150 ms | 99 / 329 ms | 0.10 |
| 80 (8 s) | 0.5 MB/s | 201 ms | 193 / 342 ms | 0.15 |

Two hundred processes at 0.1 MB/s, short of CPU, took 543 ms a block and 65 ms of CPU a block each. All these runs
came before the next paragraph's change. 400 validators, separate machines and long round trips came later: see [bottlenecks](bottlenecks.md).

**Blocks are pulled.** A profile showed five bytes read for each byte of block. A node now pulls a large block from
the peer that first showed it the proposal, and from all peers only if that one is slow. With 40 processes on 6 cores
at 2 MB/s, CPU fell from 38.5 to 33 ms a block and latency did not move (384 and 391 ms). It is kept for the bandwidth,
which loopback does not charge for. The benchmark's first five rows, run again afterwards while other work filled every
core, gave a p50 / p99 of 76 / 145, 149 / 272, 290 / 567, 154 / 282 and 190 / 1,169 ms. They need a quiet rerun.

**Timeouts follow the network.** A proposal may take 100 ms, plus 0.25 ms a validator, plus twice what recent votes
took, plus an allowance for slow blocks; each failed round adds a quarter, and halves the block. Nodes ask each proposer
three turns ahead whether it is there, and hardly wait for one that has not answered. Faulty proposers who answer and
then dawdle can stretch the timeout to four times its usual length.

**The proposers' order** is shuffled by the network's name and genesis time, which are chosen after the keys. The design
suggested tiny offsets in voting power, but those do move a quorum: among 3k validators, the 2k with the largest offsets
hold over two thirds. We offset the first *priorities* instead, and all powers stay equal.

**Gaps in CometBFT that we close.** A block may name any validator as its proposer, which would defeat the rule that a
window spans five proposers; validators now refuse such a block. A block of a million tiny transactions is refused
before it is decoded.

**What failed.** Four hundred processes on the one machine never made a block. The likely cause is that the first roll
call opened all 160,000 links at once; it now opens 16 at a time, and 200 start in about 4 s, but 400 were not tried
again. Two hundred at 1 MB/s took 3.8 s a block at low priority, and made one block when other work filled the machine.
We did not separate CPU from disk there. Each node keeps up to two sockets for each member, so 100 nodes do not fit in
one process under a limit of 20,000 files.

## Flooding, peers and pace

**Flooding** is commit 60529a4, removed by 27d71f8. It pushes each entry once over the gossip links, to the peers that
are not known to have it, so that every proposer holds everything. Blocks still carry whole entries. All else is the same.
That commit's `BenchmarkTrades` made both tables: 40 validators in one process on 8 threads, real disks, ten entries a
second from each, no check of the entries' signatures. Each figure is the median of three runs of 5 s. Other work kept
the machine's load at 20 to 28, so compare these rows with each other and not with those above.

| load, *straight / flood* | p50, ms | p99, ms | cores a node | kB/s read a node |
|---|---|---|---|---|
| 0.2 MB/s | 162 / 164 | 268 / 272 | 0.075 / 0.101 | 508 / 1,269 |
| 2 MB/s | 242 / 273 | 571 / 654 | 0.094 / 0.122 | 2,183 / 8,946 |
| 0.2 MB/s, 4 dead | 161 / 164 | 628 / 585 | 0.073 / 0.096 | 554 / 1,212 |
| 0.2 MB/s, 13 dead | 157 / 145 | 672 / 414 | 0.072 / 0.103 | 618 / 1,227 |

Straight stays. With all nodes up, flooding is no quicker, takes a third more CPU, and reads 2.5 to 4 times the bytes.
It does have the better tail with a third dead (349 to 438 ms over the three runs, against 651 to 1,031). With four dead,
the runs' spread (312 to 933 ms) hides any difference. Flooding also multiplies a liar's junk by the whole network, and a
relayed entry cannot be charged to its sender without a further signature, so one member could crowd others out of the pools.

| straight, 0.2 MB/s | between blocks, ms | p50 / p99, ms | cores a node | kB/s read a node | p50 / p99 with 13 dead |
|---|---|---|---|---|---|
| 4 peers | 173 | 157 / 262 | 0.072 | 426 | 141 / 647 |
| **6 peers, pace 100 ms** | 180 | 162 / 268 | 0.075 | 508 | 157 / 672 |
| 8 peers | 185 | 175 / 277 | 0.079 | 573 | 160 / 678 |
| 12 peers | 185 | 177 / 282 | 0.083 | 716 | |
| pace 50 ms | 117 | 125 / 195 | 0.104 | 645 | |
| pace 200 ms | 294 | 234 / 396 | 0.051 | 377 | |
| pace 400 ms | 504 | 345 / 630 | 0.035 | 303 | |

**Peers** matter little here, and fewer are a little cheaper. Six stays, for what loopback does not charge for: with
four, paths are longer, and with a third of the validators faulty one node in 80 has no honest neighbour, against one in 700.

**Pace** trades CPU for time. Going from 100 to 50 ms saves 37 ms a step, under half a second of a claim's wait, for 38%
more CPU in the log. Going to 200 ms saves a third of that CPU and costs 72 ms a step. It stays at 100 ms; a network that is
short of CPU should raise it. Neither setting was varied at 400 validators or over long round trips.
