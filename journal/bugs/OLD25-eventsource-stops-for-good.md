# OLD25: a standard EventSource stopped for good after a short halt

**Found by** a review of the code, and shown by a tester of the known faults.

**How it showed.** Two nodes of four were paused for 30 s. A third closed its stream, and answered the reconnection with 503. The reader never came back.

**Cause.** The standard ends a reader on any status but 200.

**Fix.** A request that accepts only an event stream, and has no credentials, gets an empty stream with `retry` in place of a 429 or 503. It has no id, so it cannot pass for "nothing has happened".
The [work that was set aside](../set-aside.md) did this only for a request with `Last-Event-ID`. That missed a reader that had yet to get an event, and hid the 503 from programs with a token, which go by it to change nodes.

**Test.** `TestAnEventSourceIsToldWhenToComeBack`.

**Cost.** A stranger's program that sends that header no longer sees those codes.
