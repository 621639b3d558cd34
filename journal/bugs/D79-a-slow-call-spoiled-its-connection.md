# D79: one slow change of a webhook spoiled its connection for good

**Found by** a CI run on a machine with a load of over 200.

**How it showed.** In `TestEventsOutlastASnapshot` and `TestTheSeqOfAResultThatWasGivenUpIsToldAndNotUsedAgain`, setting a webhook did not return for three minutes, while the log went on.
We saw it again with four nodes that were each frozen for up to 0.8 s at a time. The first try got 503 after five seconds. Every later try got 503 at once, and the client never stopped trying.

**Cause.** A call about a webhook has its body read first, for the signature. At a body's end `net/http` lifts the read deadline, and reads on to see whether the client leaves.
Huma then set its five seconds for the body, and nothing lifted those. When they passed, `net/http` took the client for gone and cancelled the connection's context.
But the connection stayed open, so each later request on it was cancelled as it began, and none could wait for the log. A client that kept using it never got another.
This did little harm until a change had to wait for the log and a seal ([D68](D68-restored-webhooks.md)).

**Fix.** No read deadline is set once the body has ended (`visit.SetReadDeadline`).

**Tests.** `TestNoReadDeadlineOutlastsABody`, in `internal/api`, fails without the fix.

**Cost.** None. The server's own 30 s bound the time for such a body, as before.
