# RAFT3: a rescue changes the date of an acknowledged claim

**Open. Found by** a tester of fixes.

**It takes** plain use while a checkpoint is taken, then `recover --diverged`

**How it shows.** Claims stream in across a checkpoint. All nodes stop, and are rescued. Each open claim should keep its `asked_at`. Five of 109 went back by 315 ms. The script rescues a sound network, since the command does not depend on the divergence. No payment was seen to change. By reading, one could if cover ends in that gap, which is long after a stall.

**Cause.** By reading: a claim in the checkpoint's own block is saved in `state.Undated`, and the next block dates it. `Kernel.Dissolve` drops that list, and `Retake` treats the request as a repeat. So the claim keeps its provisional date. The rescue of rules 5 loses the list in `CarryQuestion`.

**A cure that has not been tried.** At the first block after the checkpoint, give that block's time to each question that was undated, as `Kernel.Date` does.

**Runs.** 1 of 1, and once more in `kit/soak.py`, from rules 5. In the control the claims begin after the checkpoint, and it passed.

**Test.** `scripts/check-bugs RAFT3` is expected to show it.
