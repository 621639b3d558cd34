# X13: a seat that was recalled in a short outage gave no passage

**Found by** [an outside check](../outside-checks.md).

**How it showed.** In [the outside check](../outside-checks.md) on seed 194695, three answers among 19 validators cited no page, though their stories never changed. They were right, and paid nothing.
All the validators were killed between commitment and reveal, and the web was down for the first 7 s after they came back. Each count then waited 20 s more for a passage, with the pages up, and none came.

**Cause.** A seat that has forgotten its grounds [reads again](X3-answer-without-articles.md) when it is recalled. If that failed, it excused itself and stopped, as a seat does that will be called again. But a seat is recalled only once.
A validator that has just started has no page to probe with, so it did not take the outage for its own either.

**Fix.** A recalled seat that cannot read tries again every 2 s, until its hearing releases it, or for a minute.

**Test.** `TestARecalledSeatReadsAgainAfterAnOutage`, in `internal/judge`. Once passages were kept on the disk, it passed without this fix, since its seat had no need to read again. The seat now loses its disk too.
With this fix and [the passages on the disk](X3-answer-without-articles.md), that network and seed were run again, and `R17` held in all 16,977 cases.

**Cost.** Up to 24 seats go on fetching pages that are down, for that time and within their rates. That was not measured.
