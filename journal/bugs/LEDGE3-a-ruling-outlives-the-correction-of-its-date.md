# LEDGE3: a ruling outlives the correction of its date, so a closure is paid twice

**Open. Found by** a tester of fixes.

**It takes** plain use.

**Steps.** The sites say that a port closed 15 days ago, for over 30 hours. The claim is unresolved. The adjuster rules 53 hours, with the sites' date. Nobody signs a date. The same pages are then corrected to 20 days ago, with 53 hours, or with 31. The payer appeals in time. The claimant claims again.

**Expected.** 1,000 in all for 53 hours, and 0 for 31.

**Got.** 2,000, and 1,000. The appeal leaves the ruling.

**Cause.** `findsAnotherLoss` in `internal/certificate/adjusted.go`, by `Case.IsAnotherLoss`, trusts a date that validators confirmed as if both sides had signed it. But that date came from the very pages that have changed, and DUES6's cure makes the adjuster use it. The journal's cost names only a wrong signed date. PAY11 differs: no appeal is made there.

**A cure that has not been tried.** Shield a ruling only if its date was signed. Otherwise let the report replace it, and leave it `unresolved`, as for an undated ruling. The record must then say which it was. A payer that finds another closure can delay such a claim.

**Runs.** 2 of 2. The control, with the right date all along, passes. So does b06ceb11.

**Test.** `scripts/check-bugs LEDGE3` is expected to show it.
