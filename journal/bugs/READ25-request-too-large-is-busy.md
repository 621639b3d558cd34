# READ25: A 429 that can never pass is taken for a busy provider

A tester of the reader found it. One long page drew 650 calls, and the result named no page.

**Cause.** Every 429 meant busy.

**Fix.** One that says the request is too large, or over the limit by itself, is a rejection. The provider's words are kept.

**Test.** `TestARequestThatCanNeverPassIsNotWaitedFor`.

**Cost, and what was tried.** A 429 that gives no such sign is still waited on.
