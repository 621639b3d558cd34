# CI1: the books kept their largest batch, and a test failed by chance

**Found by** CI, and traced by a review of the code.

**How it showed.** `TestMemoryIsChargedAsItIsHeld` failed 19 runs of 20 by itself: contracts held 1.6 MB, and were charged 0.85.

**Cause.** `Books.idOf` kept the encoding of the largest batch, here 750 kB, for which nobody is charged. The test's two cases shared their books, and a map's order chose which ran first and paid for it. Only one had the slack.

**Fix.** The books keep at most 64 kB of that room. Each case has books of its own, so the test fails in every run without the fix. Its limit is as it was. Contracts now hold 0.86 to 0.88 MB, in ten runs.

**Cost.** A batch with over 64 kB of requests allocates its encoding anew.
