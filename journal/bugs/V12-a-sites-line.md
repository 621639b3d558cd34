# V12: a few dozen claims on one site could keep each other from ever being read

**Found by** an attack on the fix of [V8](V8-one-page-fetched-for-each-hearing.md).

**How it showed.** Four validators as `tallyhall init` makes them were asked 150 clear claims in six seconds, each on pages of its own, with a patience of three minutes and no fault.

| the three sites that some claims shared | before | after |
|---|---|---|
| 40 claims; each page redirects within its site | 28 were undetermined, as "too slow", after 1,800 requests to each site | all were paid within 37 s, after 316 |
| 50 claims; a page takes 3.5 s | all were paid, at a median of 110 s, after about 970 | a median of 13 s, after 204 |
| 60 claims; a feed and two articles | all were paid within 75 s, in no order, at a median of 57 s | within 87 s, oldest first, at a median of 44 s |

The lab lifts the rate, so no scenario showed it, as with [V8](V8-one-page-fetched-for-each-hearing.md).

**Cause.** A request waited in its site's line for half of the time that it had left, and then went to the back. So in a full line only those that had waited nearly 2.5 s were sent.
A redirect then had too little time to reach the front, and the whole rate went on first steps, for as long as the claims were tried. A slow site got only the rest of the 5 s, and was called unreachable.

**Fix.** Time in the line is not taken from the site's. A redirect waits for its turn for 30 s, and a round of the applications. An application's requests are served by the oldest hearing that wants them (`web.Ranked`),
so one that comes again keeps its place, and all validators finish the same hearings first.

**Tests.** The four in `internal/web/line_test.go`, in simulated time, and `TestAFetchNamesTheOldestHearingThatWantsIt`.

**Cost.** A fetch can last longer than its `timeout`, by its waits. The last of the claims with feeds came later, since all three sites now serve the same claims, where two would do.
