# HULL3: claims on a dropped application's policies are taken and paid, though it cannot appeal

**Open. Found by** a tester of the core.

**It takes** plain use of `--drop-admin`, as recovery.md advises after a stolen key.

**Steps.** An administrator owns two policies, with a broker as asker. One has an accepted claim. The validators drop the administrator. The broker claims on the other. The report is then corrected from 53 to 31 hours, within both windows.

**Expected.** the new claim is refused, as under a suspension, and the open window waits for a payer that can appeal.

**Got.** the new claim gets 202. Both of the payer's appeals get 401. Both claims become final, and pay 5,000.

**Cause.** `roomFor` in `accounts/request_questions.go` tests `Suspended` for the asker and the owner, but `Dropped` only for whoever bears the cost. Nothing stops the windows on a dropped owner's contracts. No document warns of this.

**A cure that has not been tried.** Refuse questions when the owner is dropped. Treat its contracts as quarantined until it is appointed again, and reopen their windows then. Or have `change propose` refuse to drop an owner of policies. True claims would wait meanwhile.

**Runs.** 2 of 2. In the control it is suspended instead: the new claim is refused, and the appeal wins.

**Test.** `scripts/check-bugs HULL3` is expected to show it.
