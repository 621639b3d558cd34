# REC1: a renewal by filter revived a cancelled policy that had been amended since

Found by a tester who checked a record of requests against the promises.

**How it showed.** A policy was cancelled from a later day, and its book was amended meanwhile. It then showed as `expired`, was renewed with the book, and paid.

**Cause.** The cure for [LEAD2](LEAD2-renewal-by-filter-revives-the-cancelled.md) looked only at the last revision, and only at renewals.

**Fix.** A policy is cancelled until something moves its end later. Its status says so, and no change by filter does that.

**Test.** `TestAnAmendmentDuringItsNoticeLeavesAPolicyCancelled`.
