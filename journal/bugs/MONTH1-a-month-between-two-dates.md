# MONTH1: a payment is left unresolved when a site names only a month, and other sites date two losses in it

**Found by** the author of [vague reports](../vague-reports.md). A second reader found the cases with the oracle of `rules/ruling`.

**How it shows.** Two sites date a closure early in a month, and give 55 and 47 hours. A third dates a closure of 55 hours some days later, and a fourth says only "55 hours, this month". The threshold is 48.

- The first hearing pays. An appeal on the same pages leaves the claim unresolved.
- With five sites, if the one that names the month is down, it is not waited for. The claim is unresolved, though that site would have had it paid.

**Cause.** The month bears out both dates, so a first hearing counts the sites of both losses together. An appeal takes a site whose date is far from the standing answer's for unclear. And the wait for a site allows for its giving one of the dates, but not a period that holds both.

**It is open, and no limit,** since the two hearings read the same pages. Of the oracle's first hearings of two to five sites, 292 lose their payment in such an appeal, and none of those becomes a denial. Three do not wait for a site that would have paid.

**Tests.** `TestAnAppealOnTheSamePagesKeepsWhatAMonthBoreOut` and `TestASiteThatIsDownIsWaitedForThoughOnlyAMonthWouldPay` are expected to fail.
