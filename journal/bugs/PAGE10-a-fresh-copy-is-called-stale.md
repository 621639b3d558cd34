# PAGE10: a fresh page behind a CDN is refused

A tester of the reader's fixes found it. A page that was cached for a day was unavailable after eleven minutes.

**Cause.** The fix of READ1 held the CDN's age against the browser's lifetime.

**Fix.** `CDN-Cache-Control` and `Surrogate-Control` go before `Cache-Control`.

**Test.** `TestHeadersThatSayAReplyIsNotThePage`.

**Cost, and what is left.** A CDN that strips those headers is still refused: its reply is the very same as a stale copy's.
