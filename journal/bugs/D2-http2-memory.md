# D2: a stranger could exhaust the memory of any node that has TLS

**Found by** an independent review of the API and the SDKs.

**How it showed.** An independent review grew a real validator from 86 MB to 4,200 MB in 43 s, from one address and with no credentials.

**Cause.** TLS turned HTTP/2 on, which allows 250 requests to a connection. A webhook's body was awaited before the request was counted, and a reply
that was never taken waited after it.

**Fix.** A node speaks only HTTP/1.1, so a connection holds one request. A webhook's body is read after the request has its slot.
The same mistake was in a request's head: its limit was in bytes, and a header of three bytes takes about a hundred to hold. A head may now have 128 lines (`api/serve.go`).

**Tests.** `TestRequestsInProgressAreBoundedOverTLS` and `TestAHeadOfManyShortLinesIsNotHeld`. The review's script now leaves a real validator at 156 MB, after all of its 6,000 connections.

**Cost.** A client needs a connection for each request in progress. Plain HTTP sent to a TLS port is hung up on, where it used to get a hint.

**Left.** Connections are bounded by count, at 16,384, and each has its buffers. That strangers at several addresses could take them all is [D33](D33-strangers-take-every-seat.md).

## Measured again

After the fix of [D33](D33-strangers-take-every-seat.md), the review's script opened 6,000 connections to a real validator in each of its forms, once. The node grew from 94 to 150 MB with HTTP/2, and from 194 to 831 MB with readers of the history who stop reading.
