# What a question costs outside the kernel

## The problem

The peak ran away among 400, and the aim was to halve a question's CPU. Over half of that is outside the kernel: reading a block, taking requests, ruling on votes by their contract, and sealing and keeping results.
**The aim was missed by far.** The profile was flat before, and still is.

## By cause

These are µs for each question, from profiles of `BenchmarkQuestion` over the first minute of one log. Both builds ran at once on one busy core, without AVX-512 IFMA, and gave the same results. The new one lacks the kernel's later changes.
The last column is what we reckon that each cause could reach without a new design.

| cause | 400aa148 | now | within reach |
|---|---|---|---|
| the kernel | 107.2 | 89.0 | see [rows](rows.md) |
| collecting and allocating | 30.8 | 29.2 | 20 |
| signatures of batches and requests | 31.7 | 22.2 | 20 |
| parsing a block | 3.3 | 5.6 | 5 |
| unpacking votes, ruling on them, and settling | 23.3 | 22.0 | 17 |
| taking requests, and reading ahead | 16.2 | 15.5 | 13 |
| the shelf, and its sum of ids | 12.3 | 6.3 | 5 |
| checkpoints | 6.1 | 4.4 | 4 |
| the register | 9.8 | 8.9 | 7 |
| results, notices and their root | 15.8 | 13.5 | 11 |
| the store | 6.2 | 6.0 | 5 |
| the rest, mostly seals, of which the benchmark has far more for each question than a cluster | 39.0 | 37.2 | |
| **all** | **302** | **260** | |

More pairs were run in the same way. None is near a half.

| now, as a share of | CPU | serial part | bytes of log |
|---|---|---|---|
| fe2fbafc, over the first minute, each on its own log, with 31,000 open at its end, twice | 0.83 and 0.80 | 0.79 and 0.75 | 741 for 964 |
| 400aa148, on one log with 70,667 open, without the later changes to the kernel | 0.89 | 0.80 | 673 for 887 |

## Decisions

**Checkpoints are rarer, but the peak gets more than one a minute.** One used to be due once the log had grown by 32 MB, and by twice the last one's size, which was every 26 s at the peak. The least is now 80 MB, or about 40 s.
The figures above are for 128 MB, which saved 1.7 µs but left no slack. On three busy cores, `BenchmarkRestartAtPeak` applied 40 s of stored log in 9 to 10 s, and 20 s of missed log in 7 to 10 s.
By the slower of these, a node that was down for 20 s, and whose checkpoint is as old as can be, needs about 55 s to catch up with 128 MB and 45 s with 80. That is reckoned: no machine lost its power in a run.

**The shelf's layers are hash tables.** The kernel gets three rows and puts one for each question, while validators wait, and a tree cost a cache miss at each level. Only a few tables are ever read in order,
so a row enters a tree when its table first is. A checkpoint sorts the layer on a goroutine of its own.

**The register still enters every question.** To enter one only when it is read would save nearly all its cost, in a log with no reads. But the lab's clients wait for every acceptance with a challenge, and read about 44% of
questions while they are pending. Each such question would then need a look of 16 bytes on the log, and [a byte is worth 0.6 µs](batches-in-bits.md). These ran at once on one core, with the looks' entries made but their bytes only reckoned.

| a question is entered | register, µs | looks, bytes | in all, µs |
|---|---|---|---|
| **when it is asked** | **9.5** | **0** | **9.5** |
| when it is read, if none is | 0.4 | 0 | 0.4 |
| when it is read, under the lab's clients | 9.5 | 16 | 19 |
| when it is accepted, or read before that | 7.1 | 7 | 11 |

So entering on demand loses under our traffic. It would win for applications that only wait for final results.

**The heap may grow by half, and no longer by 70%, when it is near its limit.** A node thus stays within 2.5 GB until 1,170 MB are live, where that was 1,030. Past that it collects more often, which a runaway can ill afford. This was reckoned, and not run.

**A claim that awards nothing costs no more than before the ledger.** Among 100 validators, in three pairs of runs on one core, it took 0.96 to 0.99 of the CPU that it took at fe2fbafc, and 0.93 to 0.99 of the serial time. Its log is 572 bytes, and was 776.

## What failed, and wrong guesses

- **A case that holds its subject,** in place of pointing to it, saves an allocation. But a case's size is charged for, and it would have grown by half.
- **Sharing long votes and finding statements without a lock** gained about 1 µs together. An earlier trial had promised 4.
- **A window of 20 s misjudges checkpoints.** It holds a whole one or none, so the longer interval at first looked twice as dear.

## What is left

- A block's commitments and reveals are 3 kB a question of garbage. To use that memory again would save about 1% of a validator, but several readers hold a block after it is decided.
- The kernel's row of a policy's pages is read from the disk while validators wait, at 1 to 2 µs a question. A rehearsal could read it ahead.
- Under overload, a request that is sent again has its signature checked in each block that carries it.
