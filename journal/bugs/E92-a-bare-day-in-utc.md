# E92: a day with no hour was taken for UTC's, and a report was paid over its correction

**Found by** an independent tester of the fixes, on real nodes.

**How it showed.** A report was dated "January 4, 2027 6:00 pm PST", and its correction "January 4, 2027". The report was paid. So was one of "January 4" beside a correction of "January 4, 8:30 am AEDT".

**Cause.** A page with no hour could follow only one of the same day in UTC. An evening in the west is the next day there, and a morning in the east is the day before.

**Fix.** Against a time, a bare day lasts from its start in the far east to its end in the far west (`inAnyZone`). The time's own zone is not used, since markup often gives UTC for a site that is elsewhere.
Two bare days of one site are still compared as days.

**Test.** `TestADayWithNoHourIsNotTakenForUTCs`, in `internal/judge/runner`.

**Cost.** A site is unavailable if two reports differ, one has no hour, and the other's time is within 14 hours before that day in UTC, or 12 after it.

**What the fix caused,** as an independent tester found on real nodes. Some sites keep a bare day as UTC's midnight and print it in their own zone, as `T01:00:00+01:00`. The fix took that for a true time, and paid that morning's report over it.
And two bare days were compared as moments, so a correction of `T00:00:00+11:00` lost to a report with the same day in its dateline.
Now a midnight of either kind may mean a whole day, and two bare days are compared by the calendar (`dayOf`). Both changes only have more pages read. `TestABareDayIsKnownInWhateverZoneItIsPrinted` shows them.
The cost is that a true time which falls just on UTC's midnight is doubted as a bare day is.

**Still open.** A time of just 00:00 is taken for a bare day, since many sites write one so. If it is a true time in UTC, and the site is in the west, that report passes a correction which shows only the day before.
To doubt that would leave no two neighbouring days in order. `TestAReportOfMidnightInUTCIsNotTakenForOneOfTheNextDay` shows it.

## How it ended

**Fixed.** Midnight means a whole day, and one page supersedes another only across a gap of over 14 hours, unless both times have offsets ([one site's voice](../site-voices.md)). `TestOnlyTimesThatLeaveNoDoubtOrderAReportAndItsCorrection` has the rows of the three tests above, with their dates in markup.
The cost is the one that was feared: two neighbouring bare days are in no order, so both figures count.
