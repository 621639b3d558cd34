# M29: watches on sites that hang crowded out those that worked

**Found by** someone whom the record does not name.

**How it showed.** An insurer watched 300 subjects whose sites hung, on a network with room for 20 hearings. Five minutes after the news, none of its five sound watches had claimed.
It takes no malice: one large site that is down does it.

**Cause.** An application's watches share one line, and a check is refused while that is long. Each watch comes at the same second of every turn, so the same ones were refused again and again.

**Fix.** A watch whose last check gave no answer yields. It joins only a line that is half as long at most, and shorter the more lately it had its turn. So the failing take turns among themselves, and one whose site is back is found.

**Test.** `TestWatchesThatHangDoNotCrowdOutThoseThatWork`, in `internal/hall`.

**Cost.** While the line is long, a watch that has failed once waits longer for its next check. A watch's row has one more field.

**Left.** Each watch must fail once before it yields, so sound ones can be late until all those on a dead site have had a turn. A payer that keeps making new ones can prolong that, but it could as well stop the watch.
