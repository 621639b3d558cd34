# D65: beside a busy application, a quiet one's stream never gave another result

**Found by** an independent tester of the clients and connectors.

**How it showed.** On four nodes with no fault, 950,000 results of one application lay between two of another's. In all three SDKs, `stream` never gave the second, and said nothing.
About 600,000 were enough, which is five minutes at the peak. `events` went the same way.

**Cause.** A node read everyone's results to find the reader's, and told how far it had come only by bare `id` lines. Since [D15](D15-throttled-stream.md) the SDKs end every turn after nine seconds,
and take no node's word for their place. So each turn began again at the last result, and none got further.

**Fix.** A node finds a reader's own results by the store's index of owners, so `stream` needs no scan, and still heeds no bare id. It jumps only to a sealed result, and only for the owner itself, since the place would show others where its results are.

Notices had no such index. So `events` keeps each node's last bare id, and goes on from it **at that node alone**: a liar can skip only what it could have withheld.
Those ids are forgotten whenever the cursor moves. If a node answers 422 to its own id, as after a recovery, that id is dropped, and the refusal is not counted.

**Tests.** `TestAQuietOwnersResultsAreFoundWithoutReadingTheOthers`, and `TestEventsCrossAGapThatTakesManyTurnsToScan` with its twins in TypeScript and Python.

The tester's case, with 950,000 between, now gives the result in a second in all three SDKs. On that network, on a crowded machine, `events` got across in 173 s in TypeScript, and had not in 240 s in Python.
With 100,000 between and turns of 0.9 s, Python's got across in 39 s, and without the fix had not in 70 s.

**Cost.** One look in the index for each page of a stream that is catching up. No format has changed.

## An index for `events`

`events` still had each node scan for itself, and only in its turn. So it crossed a gap as many times slower than one node could as the client has nodes, and fell behind for as long as others' events came faster than that.
To tell a node how far another has looked would let a liar blind the reader, as in D15, and a longer turn would let one hold it.

**Fix.** The store also notes between which results each application has a notice, or the result of a question that it asked on another's contract. With the index of owners, that finds all that `events` gives.
After a full page, a node jumps to the last sealed result before the reader's next event (`api/events.go`). It does not jump over notices that a snapshot came without, until it has noted that gap for `missed_after`.

**Tests.** `TestAQuietApplicationsEventsAreFoundWithoutReadingTheOthers`, in `internal/node`, compares it with a scan on real processes, and `TestAnApplicationsNextEventIsFoundByTheIndex` is the store's.
They replace `TestEventsCrossAGapAsSoonAmongManyNodes`, whose nodes were scripted to scan. The case with 950,000 between was not run again.

**Cost.** The store has a new table, which is never pruned: up to a short key for each application in each block with notices, and one for each result that its owner did not ask for.
Data that an earlier build wrote lacks it, so the data now has format 3, and such a directory is refused.

A node still reads through the notices between two results that follow each other, and all events up to a gap that a snapshot has left. So does it for a request that names a contract, or another owner, which no SDK's `events` does.
