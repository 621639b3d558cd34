# BRIM1: when an appeal on a busy policy ended, every node refused everyone

**Found** by a tester of the system at its limits, on four real validators.

**How it showed.** A policy's first claim was appealed while its pages were down, and more claims piled up behind it. When the appeal ended, every node gave 503 to every application: for 8 s with 250,000 claims, and for 4.5 minutes with five million. No checkpoint was saved meanwhile, and a node's memory reached 4.8 GB.

**Cause.** Each block could settle 2 s of work, and the log makes ten blocks a second whether or not the hall keeps up. The seals fell behind, so the hall's clock stopped, and a checkpoint is completed by that clock.
The same limit for each block stood in four other places: accepting answers in order, the reviews after a verdict, waking parked questions, and calling hearings again after an upgrade. A lifted quarantine and an upgrade's fresh windows reached it too.

**Fix.** All of these go by a throttle, which follows the hall's clock and the seals. Owners take equal turns. See [letting a pile out](../letting-a-pile-out.md).

**Cost.** A pile ends later. Five million claims need at least 14 minutes, at 5,800 a second. The keys of timers on the shelf now begin with their owner, and an upgrade writes them anew.

**Tests.** `internal/hall/piles_test.go` has one for each kind of pile. Eight failed before the fix, most with 2 s of work in one block. A sweep of a whole book was paced already, and its test passed.
