# READ1: A copy that says it is stale is paid on

A tester of the reader found it. A cache sent a copy of two days before, with `Age` and a warning. A magnitude that had since been lowered was paid.

**Cause.** The fetcher asked for `no-cache` and trusted that it was heeded.

**Fix.** `isStale` reads the age, the lifetime and a cache's own words, also on a redirect, a 304 and a 404.

**Test.** `TestHeadersThatSayAReplyIsNotThePage`.

**Cost, and what was tried.** A site whose cache keeps pages far past their stated lifetime is unheard. Holding every copy to `max-age=0` was ruled out, since hosts that purge on change send that with any age. Style sheets are not checked.
