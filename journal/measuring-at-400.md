# Measuring the peak, on many machines and on one

## What 400 real validators carried

We knew what a block cost one node, and guessed from it that `10c770f6` held 1,500 questions a second. One machine could not tell how long a block takes among 400, or where the network tips over.
So we ran it once, on 100 virtual machines of 8 cores, and raised the default load every 40 s (seed 70803). The machines differ in speed, and their traffic uses their own cores.

| asked a second | ended a second | p99, s | block | ended, in `sim` | p99, in `sim` |
|---|---|---|---|---|---|
| 250 | 241 | 20 | 0.23 MB in 0.27 s | 231 | 22 |
| 500 | 500 | 25 | 0.44 MB in 0.37 s | 492 | 29 |
| 1,000 | 706 | 78 | 0.95 MB in 0.55 s | 879 | 53 |
| 1,500 | 752 | 140 | 1.46 MB in 0.65 s | 645 | 96 |
| 2,000 | 378 | refused | 1.15 MB in 0.64 s | 501 | refused |
| none | 280 | | 1.26 MB in 0.69 s | 924 | |

The figures are from late in each step. No answer was wrong, and nothing was paid twice.

- **It held 500 a second,** a third of our guess and a fifth of the peak.
- **More load gave fewer results.** With 130 validators counted absent, a question took 25 seats and 3,144 bytes. The backlog outlasted the load by 100 s.
- **Bytes mattered.** A block took 0.2 s, and 0.33 s more for each megabyte. Our rig on one machine had carried 4 MB a second with ease, and this log never passed 2.3.
- **A validator used 1.3 cores** at 1,000 a second. One that was behind grew to 6 GB.
- **Slowness counted as a fault.** Two questions ran out of patience, and 29% of appeals were late.

## Making `sim` show that

`sim` charged for votes, but its log was as quick when full as when empty. Now a block of so many bytes misses turns of the timetable, and holds 4 MiB at most.
We kept the timetable fixed, since that is what lets the validators run side by side and still give one result.

The last two columns are `10c770f6` with only that added, and `--log-delay 540ms --vote-cost 7.5us --byte-cost 330ns`. Those are the measured costs, and we fitted nothing.
It falls behind in the same step, and ends less when asked for more. **It is too hopeful afterward:** it drains three times as fast, takes 21.6 seats, and has 3% of appeals late.
It does not know that a full heap makes each vote dearer, or that validators share cores. Among 100, with four times the costs, it tips over in the same step, in a sixth of the CPU time.

## Making `sim` quick

We expected the hall to be most of it. It was a tenth, and the judges were two thirds, though they already ran side by side with the hall and the checker.
Each row is one run of `peak` among 400, for 40 s at 700 a second, on a busy machine. Every change here left `record_digest` as it was.

| change, in order | CPU s | |
|---|---|---|
| before | 420 | |
| seats share a brief and parsed answers; a judge remembers replies, and not calls | 352 | from 8.0 GB to 6.6 |
| the kernel's flat rows | 343 | |
| huge pages | 274 | |
| cheaper contracts, with no address parsed again by the judge | 172 | not measured apart |
| fetches point to their pages, which seats share | 168 | against 175 beside it |
| a query is its own first call | the same | 0 to 10% less memory, in three shorter pairs |

The whole peak then took 227 s and 1,365 s of CPU, on 12 threads of that busy machine, where it had taken over half an hour. **It still takes 15 GB,** where its first minute alone took 20.
Half is the collector's room, and most of the rest is the 400 judges' pages and calls. `TestTheWrongedWaitNoLongerThanTheirLimit` took 199 s, from 14 minutes.

**Huge pages** had [gained nothing before](node-cpu.md). In three pairs side by side, `sim` now took 0.80, 0.85 and 0.98 of the CPU. A replica took 0.94, 0.97 and 0.99, and a first pair
that showed 0.83 was luck. Five real validators had the same peak memory with them as without.

## What the lab takes from a real run

With a machine's share of the peak's model calls, the world uses about 0.45 cores. The load uses 0.2 at 40 questions a second. Most of the world's is `net/http`, and we kept none of these:

| tried | the world's CPU | |
|---|---|---|
| 128 streams a connection, since the server searches them all for each frame | no gain | the search halved, and the writes grew |
| a quicker JSON decoder, and replies rounded to 5 ms | 0.91 | 0.04 cores is not worth a dependency |
| those, on one thread | 0.72 | replies were twice as late at p99, and a crowded machine would starve it |

`bench --early` begins six seconds after the last machine is ready, by the log's clock. Before, every machine waited out the slack in `--start`, and too little slack lost the run.

## The benchmark of a question

`BenchmarkQuestion` replays a simulated log with real signatures and seals, so any change to a root needs a new log. Its log has one batch for each validator in a block, as the outbox now sends.
That of `10c770f6` has three. It is a healthy network's log: it has few late appeals and few absent validators, so it understates what an overloaded node pays.
`TestAQuestionKeepsToItsBytesAndAllocations` holds the same counts among 40. Between runs its bytes are equal, and its allocations differ by 0.2%.
