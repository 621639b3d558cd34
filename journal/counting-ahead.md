# Counting before the block is decided, and fetching in groups

## The problem

On 400 real validators, a response waited for the whole of `Hall.Apply`. Votes and steering were two thirds of that. [The profile was flat](flat-kernel.md), but its costliest lines were each the first read of some object.
On the peak's log a hearing is visited by 10 blocks with 27 votes, and gets 7 looks, each of which follows a dozen cold pointers.

| a read of cold memory, on our machine | 1 line | 4 lines | 16 lines |
|---|---|---|---|
| alone | 327 ns | 409 | 547 |
| among 16 that do not depend on it | 36 | 75 | 231 |

So the order of reading matters more than the size of what is read.

## Options

| way | why, or why not |
|---|---|
| apply the whole block while it is voted on | Every proposal that lost would need an undo, which a liar could cause at each of its turns |
| hearings, questions and answers as rows with no pointers | The floor, at 20 µs. The books, the store and `Verify` would need second forms. Not built |
| **count in the rehearsal, in memory that no reader sees** | Chosen. A question's counter runs ahead and is marked. If its block loses, the counter starts afresh. `Take` runs the same code when nothing was rehearsed |
| **fetch each group of 32 hearings, one depth of pointers at a time** | Chosen. An earlier try had read only the hearings themselves |
| surveys and the writing of seats on several workers too | Not built. Real machines turned out to be short of CPU in all, and not of threads |

## What each change gained

`BenchmarkQuestion` on seconds 14 to 24 of the peak. Builds on separate cores of a busy machine differed by a sixth for no reason, so all of them took turns on one core, on each of three cores. That is good to about 3%.
Each row is over the one before. They left every duty and result as it was, on [the oracle's](oracle.md) eleven logs. The fingerprint stayed too, and so did the digests of `third` and `appeals` on one seed.

| change | serial time | all CPU |
|---|---|---|
| Votes are opened, ruled on and counted once, in the rehearsal. Groups are fetched. Steering reads one row of 32 bytes for a seat, and finds a plan with no map. These were not timed apart | 0.73, 0.73, 0.78 | 0.93, 0.93, 0.97 |
| A survey takes the usual seat by tables, and a count tries only the rungs that were called | 0.93, 0.94, 0.95 | 0.96, 0.97, 0.98 |
| Only the lines that a look reads are fetched | 1.03, 1.03, 1.04 | 1.01, 1.03, 1.04 |
| Counts are begun, and answers worded, in the rehearsal | 0.94, 0.95, 0.98 | 1.01, 1.01, 1.02 |
| Hearings use their memory again | 0.97, 0.97, 0.97 | 0.96, 0.96, 1.00 |
| Single lines are fetched with no call, so that more wait at once. This wins back what the third row lost | 0.95, 0.95, 0.99 | 0.96, 0.99, 1.03 |
| **those together, over `231cc3b5`** | **0.63, 0.65, 0.66** | **0.90, 0.93, 0.94** |
| Under the rules with hints: a hint's vote is not ruled on again, and draws share the order that they begin with | 0.89, 0.93, 1.05 | 0.93, 0.96, 1.03 |

## The collector

The next run at 400 showed a live heap of 980 MB, under a limit of 1,750. The collector took a fifth of a node. These follow that profile:

- A hearing refers to its question, and no longer copies it (30 MB there).
- A block that waits for the hall keeps no room for sorting, and less to spare (about half of 64 MB).
- Tables of odds use their memory again. They had allocated 270 MB, since the number who are drawn last changed with every block.
- Hearings that wait for credit are fetched in groups too.

On the recorded log, which has no queue of either kind, the live heap fell from 390 to 374 MB, and the time did not move (0.98, 1.02, 1.06).

## What failed

- **Prefetch instructions, in assembly,** gained 2% of the serial time over plain reads. We kept plain Go.
- **Fetching the questions that share a hearing** gained nothing, even for joiners (1.00, 1.00, 1.03). Nor did fetching terms, answers and contracts.
- **Releasing the last seats at the verdict,** in three hearings of four. We expected a fifth fewer votes. But those seats have mostly read and committed by then: among 100 crowded validators,
  allocations did not change, and the live heap fell by 3%. That is not worth judging validators on less.
- **Sharing rulings among all questions with like terms** could save at most 4% of a watch's claim, by its profile. Two of [our bugs](bugs/README.md#found-in-the-work-for-speed) came from such sharing, so it stays for costly counts only.

## Wrong guesses

- **That fewer lines would be quicker to fetch.** Each line cost a call, and the processor then had room for fewer reads at once.
- **That the benchmark had a node's huge pages.** It loaded its log first, so a tenth of its heap had them. That is mended, and the figures above are with them.

## Where it stands

Votes and steering are still about 50 µs of serial time a question, against an aim of 25, and the rehearsal takes as much again. Nothing in the first is over a fifth of it. The largest parts of the second are
unpacking and ruling on each distinct vote, at 20 µs. The budgets for time and for allocations are still missed.
