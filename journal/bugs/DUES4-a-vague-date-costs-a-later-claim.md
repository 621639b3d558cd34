# DUES4: a vague date cuts a later claim, and no result is `unresolved`

**Open. Found by** a tester of payments.

**It takes** plain use

**Steps.** Each loss is worth 1,000.

1. The deductible is 2,500. Two losses are dated by days that are five apart. A third comes weeks later.
2. Each period's limit is 1,000. A loss of the old period is dated only by the renewal's day. A separate loss follows in the new period.

The sites then give every hour.

**Expected.** Some claim is `unresolved`, since 500 and 2,000 are owed.

**Got.** Every claim is `awarded`. The totals stay at 0 and 1,000, and nothing can be retried or ruled on. New claims on the *earlier* losses bring the rest, but nothing says so.

**Cause.** `Ledger.mostIfExact` (`rules/ledger/doubt.go`) asks whether a better date would pay more *now*, and only of this loss and its neighbours. A vague entry that costs nothing yet can later cost a distant claim, through the deductible or the limit.

**A cure that has not been tried.** Keep a second, hopeful sum, in which each vague entry has its best date. Mark a claim if it widens the gap. Its retry must then ask the vague losses again.

**Runs.** 4 of 4. The control, with exact dates, passed 2 of 2.

**Test.** `scripts/check-bugs DUES4` is expected to show it.
