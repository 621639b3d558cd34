# D52: a keeper had no guard against a panic, and no bound on its polling

**Found by** reading. The record does not say whose.

**How it showed.** Both were found by reading, and then shown by tests. With rules that panic, one peer's message ended the process. No message is known that makes the real rules panic.
A node whose texts had all of 400 validators as keepers greeted them 400 times a second, and looked up every owner's keepers as often.

**Cause.** A link's own goroutine is guarded, but a keeper answers each message in another. Each repair ran once a second, however many there were.

**Fix.** A panic in answering a peer is logged, and that message is refused. A node's repairs together make about 40 passes a second at most.

**Tests.** `TestAPanicAtAPeersMessageCostsOnlyTheAnswer` and `TestACarrierGreetsOnlySoManyKeepersASecond`.

**Cost.** A node that repairs over 40 keepers notices a loss later: after up to 10 s, with 400.
