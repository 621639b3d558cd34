# LEDGE2: a watch's last look pays a loss that began after the cover

**Open. Found by** a tester of fixes.

**It takes** an ordinary fault.

**Steps.** A policy with no `incident` pays if a river stands at 5. It is watched every 5 s, and stands at 2 throughout the cover. The feed gives 503 across the end, or two validators are paused. The river rises 15 s after the end, and the fault is over.

**Expected.** nothing is paid.

**Got.** 1,000 in both cases. The claim's `asked_at` is the cover's last millisecond, and `verify` passes it.

**Cause.** `claimOn` takes any finding whose `After` is within the cover. That is the last check to have answered, however long ago. `dateOfClaim` then backdates the claim. `followLastLook` tries for an hour, and a halt does not count. So after a night's outage, or probably a stop for an upgrade, any later loss is paid. watches.md admits the hour, but not this result.

**A cure that has not been tried.** Backdate only if the finding's check read its pages within a short grace of the end, by the blocks' dates. Otherwise open an `unresolved` claim, for the adjuster. A true loss that an outage hid then needs a ruling.

**Runs.** 2 of 2. The control, with no fault, passes. So does b06ceb11.

**Test.** `scripts/check-bugs LEDGE2` is expected to show it.
