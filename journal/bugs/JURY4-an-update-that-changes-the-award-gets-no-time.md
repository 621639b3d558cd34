# JURY4: an update that changes the award voids a true claim in three seconds, if it reaches some seats late

**Open. Found by** a tester of hearings.

**It takes** plain use.

**Steps.** Use `port_closure`, with a threshold of 48. A story of 40 hours is corrected to 55. Two validators of four get the old copy for 8 s more. The claimant makes a new claim, and appeals an earlier denial.

**Expected.** both are paid once the update has spread.

**Got.** two readings back to back. Both claims end undetermined within 4 s, with an hour of patience and ten rounds left.

**Cause.** `outwaitsStale` in `steering/repeats.go` puts off only an appeal's third reading, or a first hearing's fifth. `deservesAnother` allows those only if the seats already agree on the award. So the wait is missing just where the update matters. The first row of counting's table allows this, but the row on stale copies is the one that fits.

**A cure that has not been tried.** Before a divided count ends, give it one reading that begins `staleFor` after its stage did. A true disagreement then takes 15 s longer.

**Runs.** 3 of 3. In the control the old figure is 50, with the same delay, and both are paid.

**Test.** `scripts/check-bugs JURY4` is expected to show it.
