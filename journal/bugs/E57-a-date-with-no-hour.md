# E57: a report of the first day was silence if its date had no hour

**Found by** an independent tester of the clients and connectors, who read the code. It was then shown in a test, and not on real nodes.

**How it showed.** A template counted articles from 08:00. Two papers reported that day and gave only the date, and the seat voted that nothing was reported.

**Cause.** A bare date is kept as midnight, and was compared as if that were its hour.

**Fix.** It is too early only if its whole day is (`Articles.Early`). That also decides whether a list reaches back.

**Test.** `TestAReportOfTheFirstDayWithNoHourIsNotTakenForSilence`, in `internal/judge/runner`.

**Cost.** An article from earlier on that day is read too, if neither it nor its list gives the hour.

## Found by an independent tester of the fix

**What got past it.** An evening in the west is the next day in UTC, so a bare date was still too early. This came from reading the code.

**Fix.** Against a limit that has an hour, a bare date may be up to twelve hours off UTC's day, at either end. The test is `TestADayWithNoHourMayBeInAnyZone`, in `internal/contract`.

**Cost.** An article of the neighbouring day may be read too. A limit at midnight UTC is taken for a day, and compared as one.
