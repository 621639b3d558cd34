# READ13: A day in a selector matches only its midnight

A tester of the reader found it. A day's rain was that of its row at midnight.

**Cause.** The day became a moment.

**Fix.** A constant with no hour is compared with the row's day.

**Test.** `TestADayMeansAllOfIt`.
