# D15: one lying node throttled a stream without end, or blinded the events

**Found by** an independent review of the API and the SDKs.

**How it showed.** A node that let out one true result every eight seconds kept the client with it, whatever the backlog. In `Events`, one notice with a far id became the cursor at the honest nodes too.

**Cause.** Each event renewed a node's turn, and each event's id moved the cursor, proved or not. So did the id that the first node gave for "now".

**Fix.** In all three SDKs a turn lasts three times the patience, whatever happens in it. Only a proved result moves the cursor, or a notice that over a third of the nodes have sent. The notices since then are read again at the next node, and repeats are dropped.
At first only results moved it. That would have starved a reader with more notices since the last result than it can read in a turn.
"Now" is the earliest place that over a third of the nodes give.

**Tests.** `TestOneNodeCannotThrottleAStream` with its twins in TypeScript and Python, `TestOneNodeCannotBlindEventsAtTheOthers`, and the cases "events" of [sdk/lies.json](../../sdk/lies.json).

**Cost.** A busy stream reconnects every nine seconds, as an idle one did. A reader of notices alone also fetches and checks the results. Notices that no result follows soon are read from over a third of the nodes, so a long run of them comes that many times slower.
The two Go tests run on a simulated clock, with the limits that the review gave them.

**Left.** In `Events` a node can still leave events out, or make "now" begin early. `Stream` is for the books.
