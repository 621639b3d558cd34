# PAY13: a waiting period that crosses the start of summer time loses a whole day of cover

Found by a tester of payments.

**Steps.** A template dates its incidents by the day. A policy in New York starts on 1 March 2026, with `waiting: 14d`. A frost comes on 15 March, the fifteenth day. Claim.

**Expected.** Fourteen days have passed, and it is paid, as it is in April.

**Got.** It is final with `outside_cover`. `covers_from` is 01:00 local time on the 15th, which is no midnight. The incident is taken to begin at 00:00, so the whole day is uncovered. Every policy whose wait crosses that change waits one day more than it says.

**Cause.** Waiting was added by the clock, and not by the calendar.

**Fix.** It counts whole days of the zone.

**Test.** `TestWaitingCountsTheDaysOfThePolicysZone`.
