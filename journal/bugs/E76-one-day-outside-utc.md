# E76: outside UTC, two reports of one day voided a claim

**Found by** an independent tester of the clients and connectors.

**How it showed.** A site in New York reported 31 hours at 10:00, and 53 at 21:00. Its pages showed only their day, and its feed had the times. The claim ended undetermined, as did one on a site in Tokyo. The same site in UTC was paid.

**Cause.** A list adds the hour to a page's day only if that is the same day in UTC. So one of the two has no hour, and either may be the later.

**What failed.** A site's own list was allowed to add a time that is of the page's day in any zone. An independent tester found that this paid over corrections in two cases that had waited.
In Tokyo, a report whose dateline said 07:00, which is read as UTC, passed for later than a correction that the feed put at 08:30. And a feed that redated an edited report to the next morning put it after its correction.
The first could be mended, but the second looks the same as an evening's report in the far west. A wrong payment is worse than a wait, so the fix was undone. `TestAFeedsHourPutsNoReportAfterItsCorrection` in `internal/judge/runner` keeps both cases.

**Still open.** Such a claim ends undetermined. `TestAFeedOrdersOneDaysReportsInAnyZone` shows it.

## How it ended

**Fixed for a story that develops, and otherwise a limit that `date: feed` removes.** A figure "so far" is a bound, which the later figure satisfies, so no order is needed ([one site's voice](../site-voices.md)).
Two flat figures on pages that show only one day are still unordered by default: a feed that redated an edited report gives the same bytes. Under `date: feed` the feed's hours order them, and `TestAFeedOrdersOneDaysReportsInAnyZone` passes with that line.
