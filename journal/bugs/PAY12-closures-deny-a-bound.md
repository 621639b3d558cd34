# PAY12: closures make a tiered award give up on a bound, so an owed claim is final with nothing paid

Found by a tester of payments.

**Steps.** Use the award of `flight_delay`, with a list of tiers of the default `max`. A policy has eight tiers, from 1,000 at 24 hours. All sites say "more than 24 hours". Claim.

**Expected.** 1,000, with `at_least`. That is within both limits.

**Got.** Final, paid 0, `not_worked_out`. With `max: 32`, four tiers are enough. Add `/ 1` to the award, which only keeps it from being a closure, and both are paid. The shipped `max: 8` just escapes.

**Cause.** A closure never set the meter, so each try was charged the worst case.

**Fix.** It leaves the meter as CEL would. The test then showed that closures ran the unused side of `orValue`, which is mended too.

**Test.** `TestAClosureGivesWhatCELDoesAndNeverOutrunsItsMeter`.
