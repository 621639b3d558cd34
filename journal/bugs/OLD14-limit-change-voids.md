# OLD14: raising a limit voided a claim

Found by a tester of the documented limits.

**How it showed.** A loss was known only by the day on which the limit went from 100 to 1,000. Its claim ended undetermined.

**Cause.** A span was settled only if every limit in it left as much of the award.

**Fix.** The change waits, as in [OLD13](OLD13-cancel-on-the-day.md). A day that a booked change cuts is paid the least that its terms would pay, and the rest stays due for a claim that gives the hour.

**Test.** `TestNoChangeCutsADayThatHasBegun`, `TestASpanAcrossAChangeOfLimitIsPaidWhatBothLeave`.
