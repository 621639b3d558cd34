# SDK12: a slow upload counted as a refusal

**Found by** a tester of the SDKs.

**How it showed.** 1,000 claims at 2 Mbit/s got `unverified`.

**Cause.** huma gives a body 5 s unless it is told otherwise, and its 408 was tempered like a refusal.

**Fix.** A body has 30 s, and a late one gets `unavailable`, which is tried again.

**Test.** `TestASlowBodyIsNotRefused`, for the time. No test waits out the 30 s.
