# OPS7: after an upgrade, a timely renewal had its waiting period again

**Found by** a tester of upgrades. A policy that goes by days ended at 00:00 UTC, as rules 2 let it. Its renewal began at the next local midnight, and covered nothing for 30 days.

**Cause.** The hours between the two were taken for a gap, though no day began in them.

**Fix.** A gap is measured from the first midnight after the end. A renewal by filter, which could not be repeated for the same reason, measures it alike. Moving the stored times to midnights was rejected, since old results are bound to them.

**Test.** `TestARenewalThatLeavesNoDayUncoveredHasNoWaitingPeriod`, in `internal/hall`.

**Cost.** None.
