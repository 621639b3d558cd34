# OLD13: a payer escaped a loss by changing the policy on the same day

Found by a tester of the documented limits.

**How it showed.** Papers gave only the day of a closure. The payer cancelled, amended or moved, and the holder got 0.

**Cause.** A change took effect at once, and so cut the day in two.

**Fix.** Where a model reads the beginning as a time, and the policy has claimants, a change waits until the day is over. An old edition lasts as long.

**Test.** `TestNoChangeCutsADayThatHasBegun`, `TestAChangeWaitsOnlyForMidnightInItsZone`, `TestCoverCanBeExtendedOnItsLastDay`.

**Rejected.** Taking the day to begin at its start would pay a loss that came after the cancellation, which is OLD27.

**Cost.** A change waits up to a day, or 50 hours with no zone. A policy with no claimant has nobody to protect from its payer, and still changes at once.
