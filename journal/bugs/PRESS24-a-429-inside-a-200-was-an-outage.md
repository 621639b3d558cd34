# PRESS24: a 429 inside a 200 was taken for an outage

A tester of the way from a page to a vote found it. A gateway was sent 1,500 calls that it refused, where the status 429 led to under 100.

**Cause.** Only the response's status was looked at.

**Fix.** `statusWithin` takes the error's own code, and `Retry-After` is heeded with it.

**Test.** `TestAnErrorInsideA200GoesByItsOwnStatus`.

**Cost, and what is left.** None.
