# DAILY3: the same exact answer is `unresolved` once, and `awarded` the next time

**Open. Found by** a tester of daily work.

**It takes** plain use

**Steps.** a closure "in March" is paid 5,000. The sites then date it to the hour. Claim twice, with no change between.

**Expected.** one outcome for both.

**Got.** the first is `unresolved`, `beginning_in_doubt`, paid 0, and goes on the lists to retry and to rule. The second is `awarded`, `already_paid`, paid 0. If March's loss may be another closure, the second hides 5,000 that may be owed. If not, the first is false. The advice cannot help, since the date is already exact.

A ruling does the same. In my book, 58 exact retries after rulings were `unresolved`, though the book had paid just what the back-test gave. Retried again, all were `awarded`, for 0.

**Cause.** `mostIfExact` in `internal/rules/ledger/doubt.go` subtracts `counted`. That includes the first exact claim's own entry, so the repeat sees no doubt.

**A cure that has not been tried.** work the note out alike whether or not the entry is new. Best is to keep the doubt on the vague claim, whose date could improve. It changes a sealed note.

**Runs.** 3 of 3. The control dates the first claim exactly, and passes.

**Test.** `scripts/check-bugs DAILY3` is expected to show it.
