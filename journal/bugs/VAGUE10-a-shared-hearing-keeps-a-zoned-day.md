# VAGUE10: a shared hearing does not look behind a day that has its zone

**Open. Left by** the fix of [VAGUE9](VAGUE9-a-plain-day-hides-a-closer-date.md).

**How it shows.** A cover begins at 4:00, and a port closes at 9:00. The first articles give that hour, and follow-ups give the day and the place. A claim that shares another policy's hearing is unresolved, and a watch makes no claim. A claim that is heard by itself is paid.

**Cause.** Seats know only the terms of the question that began the hearing, and a watch's check has no cover. So they do not see that the hour matters.

**What would mend it.** Seats could read back behind every day, which would have them read the older articles of most stories. Or a question whose terms change within the day could be heard again by itself.

**Test.** `TestADayWithAZoneHidesNoHourFromAPolicyThatSharesTheHearing` is expected to fail.
