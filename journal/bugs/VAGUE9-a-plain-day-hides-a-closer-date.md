# VAGUE9: a follow-up that gives a plain day hides a closer date

**Fixed. Found by** a tester of vague reports.

**How it showed.** A closure begins on the cover's first day, and the first articles give its hour or its place. Follow-ups give only the day. That is 50 hours, part of which is before the cover, so the claim is unresolved. Nothing is paid or denied wrongly.

**Cause.** A plain day is not vague, so the follow-up supersedes the first article, which is never read.

**Fix.** The follow-up still gives the site's report. If its day is too wide, the seat also hears the site as it stood before that follow-up, and takes that voice's date if it lies wholly within the day.

| option | result |
|---|---|
| Treat every plain day as vague | Not built. The follow-up could then only object, so "20 hours so far" would put its "53 hours" in doubt |
| Read back for every report that gives a day | Not built. Seats would read the older articles of most stories |
| Read back only if the asker's terms change within the day | That does nothing for a watch's check, which has no cover, or for a policy that shares another's hearing |
| **The same, and also whenever the day has no zone** | Chosen. The prompt asks for the place's offset, so such days should be few |

**What is left** is [VAGUE10](VAGUE10-a-shared-hearing-keeps-a-zoned-day.md).

**Test.** `TestAPlainDayHidesNoCloserDate`, and `TestADayIsTooWideIfItHasNoZoneOrHoldsAnEdge`.
