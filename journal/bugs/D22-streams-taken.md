# D22: strangers at five addresses could hold all of a node's streams

**Found by** an independent review of the API and the SDKs.

**How it showed.** In an independent review's test, an application's own stream then got 503.

**Cause.** Streams were shared by address alone. They need no credentials and never end, so a limit on the rate of requests did not help.

**Fix.** Three quarters are kept for enrolled applications, and shared by application. Strangers and holders share the rest by address.

**Test.** `TestStrangersCannotTakeEveryStream`.

**Cost.** Strangers and holders together have 256 streams at a node, and one application at most 615.
