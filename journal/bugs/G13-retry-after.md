# G13: a provider's Retry-After was ignored

**Found by** an independent review of the commands and their guides.

**How it showed.** A provider that asked for 30 s with HTTP 503, or by a date, was called again at once.

**Cause.** The header was read only as seconds, and only with 429 or 529.

**Fix.** It is heeded with every failure, in both forms. A shorter wait no longer ends a longer one.

**Tests.** `TestRetryAfterIsIgnored`.

**Cost, and what is left.** Nothing that was measured.
