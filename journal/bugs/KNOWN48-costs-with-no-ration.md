# KNOWN48: live streams, and the words of refused requests, had no ration

**Found by** a review of the limits.

**How it showed.** All of an application's 100 streams worked at once after each block. The reason of an appeal that got 409 was on every keeper's disk.

**Cause.** Only a stream that was catching up took turns. A text went to its keepers beside its request, even if that was carried only to be refused.

**Fix.** Live streams share four turns, by application. The text of a request that the node expects to be refused is kept only once the log has taken it.

**Tests.** `TestOneApplicationsStreamsTakeOnlyTheirShareOfANode` and `TestTheWordsOfARefusedRequestAreOnNoDisk`.

**Cost.** A request with a text is vetted twice.

**Limits.** Junk blocks look like traffic. A site that tells each reader something else looks like validators who lie.
A hostile PDF looks like a long one until its 30 s are over, and is then killed. To read two at once would double the memory, and only raise the number of hostile applications that it takes.
