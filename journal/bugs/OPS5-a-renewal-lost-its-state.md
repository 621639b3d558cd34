# OPS5: an upgrade gave a renewal the state of another period

**Found by** a tester of upgrades. A policy that pays once kept its sum insured in its state. Renewed from 5,000 to 1,000 under rules 2, it was paid 5,000 afterward.

**Cause.** Since rules 3 such a policy has one state, and the upgrade kept the present one. Only amendments were checked for a change in what `settle.pay` reads.

**Fix.** A renewal with no state of its own is checked too, if `settle.pay` reads the state, and the policy then needs a move. The test showed a second way to the wrong sum: an answer that was in its window was settled from the wrong state, also after an amendment. It now ends with `needs_move`.

**Test.** `TestARenewalThatLostItsStateIsNotPaidFromAnothers`, in `internal/hall`.

**Cost.** Such a policy pays nothing until it is moved. Keeping a state for each renewal would have brought back the code that copied each outcome among them.
