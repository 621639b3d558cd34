# TIME1: after the clocks had been ahead, appeal windows ran eight times too fast

**Fixed. Found by** a tester of the operator's tools.

**How it showed.** Every clock was an hour ahead for three seconds, while the log was idle. Under load a window of 90 s then closed after 11 s, and a claim whose report had been corrected was paid.
If the log was busy at the step and idle afterward, windows ran three times too long, as a rerun of [DIAL3](DIAL3-appeals-while-the-date-is-ahead.md) had shown.

**Cause.** While dates crept, each block counted as long as blocks had taken before the step.

**Fix.** A date creeps by one millisecond only if 800 ms have passed since the last block that counted, by each voter's monotonic clock. The blocks between take two milliseconds, and count no more.
So the hall counts what over two thirds have seen to pass. The simulator's log does the same.

**Considered.** Counting each block as the least that one can take would make an idle log's windows eleven times too long. A second clock in each block would change its format, and could step back too.

**Tests.** `TestWhileDatesCreepTheClockKeepsToTheLogsWord` in `internal/hall`, and `TestADateCreepsNoOftenerThanItsTimeHasPassed` and `TestAProposerCannotHaveADateCreepEarly` in `internal/order`.

**Cost.** While dates creep, windows and patience last a fifth to a half longer than they say.
