# HULL1: after validators are added, open claims and appeals are voided while under a third are down

**Open. Found by** a tester of the core.

**It takes** an ordinary fault, after a change that only adds validators.

**Steps.** A claim and an appeal of an accepted payout wait in a quarantine. Four validators become seven. Two of the first four stop, and the policies are released.

**Expected.** both are paid, since five of seven run.

**Got.** a new claim on the same pages is accepted in 1 s. The two older ones wait out their patience, and end undetermined: "validators were offline".

**Cause.** A hearing keeps its epoch's draw, which has no newcomers. `Kernel.Deserted` in `kernel/moves.go` allows a fresh draw only if a validator has left or has new keys. By reading, a backlog, a parked claim and a three-day hold (`callTry`) are hit too. So is a network that adds a validator because its only one of a second model family is down.

**A cure that has not been tried.** Also draw afresh when a hearing is stuck and its epoch lacks some present validators. That costs one round, and the stricter bars of a redraw exist already.

**Runs.** 3 of 3. In the control the change comes first, the same two stop, and both are paid.

**Test.** `scripts/check-bugs HULL1` is expected to show it.
