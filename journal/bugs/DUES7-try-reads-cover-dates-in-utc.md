# DUES7: `contract try` denies the first day of cover that a network pays

**Open. Found by** a tester of payments.

**It takes** plain use

**Steps.** Take `examples/books/rain.yaml` in Europe/Paris, with 40 mm on 1 January 2025. Try it with `cover: {from: 2025-01-01}`. Make the same policy on a network with `--cover-from 2025-01-01`, and claim that day.

**Expected.** Both pay 100.

**Got.** `try` says `denied`, `outside_cover`. The network pays 100. In a trial by hand, `try` also paid the `until` day, which its page says is not included. Every zone east of UTC is affected.

**Cause.** `moment.UnmarshalYAML` and `Case.ask` (`lab/trial/suite.go`) read a date as midnight in UTC, and build the cover themselves. The network reads it in the policy's zone, through `calendar.moment`.

**A cure that has not been tried.** Make the policy through `accounts.Replay`, as the back-test does. Case files that rely on UTC would shift by a day.

**Runs.** 4 of 4. The control, in UTC, passed 2 of 2.

**Test.** `scripts/check-bugs DUES7` is expected to show it.
