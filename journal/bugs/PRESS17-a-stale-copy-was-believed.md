# PRESS17: a cached copy that said that it was stale was paid on

A tester of the way from a page to a vote found it. The reply had `max-age=0` with an age of 20 hours, or `X-Nextjs-Cache: STALE`.

**Cause.** A lifetime of 0 was taken for none, and the word was sought under three names.

**Fix.** A stated 0 is a lifetime, and so is `no-cache`. The word is sought in every header that reports on a cache.

**Test.** `TestHeadersThatSayAReplyIsNotThePage`.

**Cost, and what is left.** A site whose cache calls every reply stale is unheard. A host that purges on change is still believed if it sends `must-revalidate`.
