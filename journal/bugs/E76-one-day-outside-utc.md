# E76: outside UTC, two reports of one day voided a claim

**Found by** an independent tester of the clients and connectors.

**How it showed.** A site in New York reported 31 hours at 10:00, and 53 at 21:00. Its pages showed only their day, and its feed had the times. The claim ended undetermined, as did one on a site in Tokyo. The same site in UTC was paid.

**Cause.** A list could add the hour to a page's day only if that was the same day in UTC. So one of the two had no hour, and either might be the later.

**Fix.** The site's own list may add a time of publication that is of that day in any zone, even if the list tells it in UTC. That orders the day's pages, and moves none to another day.

**Test.** `TestAFeedOrdersOneDaysReportsInAnyZone`, in `internal/judge/desk`.

**Cost, and what is left.** A feed that redates an edited article is believed up to twelve hours past the end of its day in UTC. A feed on another domain, or a time of the last change, still adds only an hour of the day in UTC, so such a claim can wait.
