# Closing the log

**The problem.** Once, in CI, the tests of `internal/order` hung until their timeout. Only the end of the stacks was kept.
We found a deadlock in `Close` that hangs those tests in that way. Without the rest of the stacks, we cannot prove that it was the one.

**The deadlock.** CometBFT's `Stop` ends its timer while consensus may still be in a step. A step sets timeouts through a
queue of ten, which only the timer's goroutine empties. If the scheduler has kept that goroutine waiting, the queue can be
full, since every new entry sets a timeout. The timer then ends, the step waits for ever, and `Close` waits for the step.
A validator could have hung in the same way whenever it closed its log.

**How we found it.** Plain stress did not show it. Delays did, added to private copies of the libraries:

| race tests, many copies on 20 cores | hangs before | after |
|---|---|---|
| no delays: all tests, or all but the slowest and the disk's | 0 of 52 | 0 of 28 |
| one lock operation in 1,000 sleeps up to 20 ms | 1 of 20 | 0 of 52 |
| four restart tests; the timer sleeps up to 40 ms on a tenth of its turns | 6 of 12 | 0 of 63 |
| the same, up to 400 ms | 16 of 16 | 0 of 57 |

**The choice.** Consensus asks us for a channel before every step. Once the log is closing, that call panics, which is
how consensus can be ended from within, and `Stop` comes only after its goroutine has gone. That mends two more faults. `Stop`
closed the channel on which a fetched block was yet to be answered, a data race that failed 1 run of the 52. And after consensus had
failed, whoever had handed it a block waited until `Close`. Emptying the queue ourselves would have mended neither.

**Wrong guesses.** The open Pebble stores in the stacks were no clue: the test of a full disk abandons them on purpose.
Pebble's disk in memory takes a read lock twice when it reuses a file, but our crash tests never get that far. A pause inside `Stop`
alone brought at most two late timeouts, so we nearly dismissed the timer. About 1,300 runs of the disk's tests never hung.

**Also seen.**

- The test of a wiped newcomer once gave up waiting for its intact node. It stopped that node as soon as it was cleared, when 2 of 576
  had signed nothing yet, and [such a disk counts as wiped](restarts.md). We take that for the cause, and the test now waits for a signature.
- With the locks delayed, a twin with a copied disk once signed twice. That is possible [while the log seems halted](restarts.md); we did not confirm that it seemed so.
- With about six runnable threads to a core, a test's one call once missed the mesh's dial timeout of a second. Both tests are unchanged.

`scripts/check` now ends a failure with a digest of the failed tests and of the stacks that are stuck.
