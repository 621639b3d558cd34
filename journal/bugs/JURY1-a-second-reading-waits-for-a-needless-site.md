# JURY1: a second reading waits an hour for a site that cannot change the payment

**Open. Found by** a tester of hearings.

**It takes** an ordinary fault.

**Steps.** Use `port_closure`, with a threshold of 48. One site of three is down. The others say 53 and 54 hours, and are corrected to 60 and 61 between two seats' reads and the rest's.

**Expected.** payment after a second reading, as when the third site is up.

**Got.** the second reading is parked for the third site, for the whole hour. A new claim on the same pages is paid in seconds. An appeal is parked likewise, and every later claim on its policy waits.

**Cause.** `Matter.MayDoWithout` in `kernel/effects.go` takes every repeat for the one that `Kernel.Decide` calls for a deciding site. So `Judge.mustWait` withholds each vote. `Kernel.Repeat` only divided the seats, and keeps the old `LinksDue`. `Counter.Begin` makes the same mistake in `Reread`. By reading, `repeatOutdated` and a hold's tries do too, and new claims can join the waiting repeat, as in VOTE20.

**A cure that has not been tried.** Mark the hearing that waits for sites, apart from `Repeat`. Let any other vote without a site, and be followed by one that waits. That costs a field in the record, and sometimes a round.

**Runs.** 3 of 3. The control corrects the pages before the seats read, and is paid.

**Test.** `scripts/check-bugs JURY1` is expected to show it.
