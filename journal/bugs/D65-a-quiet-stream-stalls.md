# D65: beside a busy application, a quiet one's stream never gave another result

**Found by** an independent tester of the clients and connectors.

**How it showed.** On four nodes with no fault, 950,000 results of one application lay between two of another's. In all three SDKs, `stream` never gave the second, and said nothing.
About 600,000 were enough, which is five minutes at the peak. `events` went the same way.

**Cause.** A node read everyone's results to find the reader's, and told how far it had come only by bare `id` lines. Since [D15](D15-throttled-stream.md) the SDKs end every turn after nine seconds,
and take no node's word for their place. So each turn began again at the last result, and none got further.

**Fix.** A node finds a reader's own results by the store's index of owners, so `stream` needs no scan, and still heeds no bare id. It jumps only to a sealed result, and only for the owner itself, since the place would show others where its results are.

Notices have no such index. So `events` keeps each node's last bare id, and goes on from it **at that node alone**: a liar can skip only what it could have withheld.
Those ids are forgotten whenever the cursor moves. If a node answers 422 to its own id, as after a recovery, that id is dropped, and the refusal is not counted.

**Tests.** `TestAQuietOwnersResultsAreFoundWithoutReadingTheOthers`, and `TestEventsCrossAGapThatTakesManyTurnsToScan` with its twins in TypeScript and Python.

The tester's case, with 950,000 between, now gives the result in a second in all three SDKs. On that network, on a crowded machine, `events` got across in 173 s in TypeScript, and had not in 240 s in Python.
With 100,000 between and turns of 0.9 s, Python's got across in 39 s, and without the fix had not in 70 s.

**Cost.** One look in the index for each page of a stream that is catching up. No format has changed.

**Left.** `events` still has each node scan for itself, and only in its turn. So it crosses a gap as many times slower than one node could as the client has nodes, and falls behind for as long as others' events come faster than that.
`TestEventsCrossAGapAsSoonAmongManyNodes` shows it, and is expected to fail. To tell a node how far another has looked would let a liar blind the reader, as in D15, and a longer turn would let one hold it.
The cure is an index of notices and results by application, which changes the store's format and was not built. Meanwhile keep books by `stream`, or use a webhook.
