# V31: a node that was short of processors served its clients ahead of its log

**How it showed.** Four validators under the race detector shared one core with their clients, who made 15 claims a second and sent again whatever got no reply.
After the first minute the log made two blocks in three minutes, so nothing that had been acknowledged could end. The same load had failed once on a very busy machine ([F5](F5-tests-that-were-in-a-hurry.md)).

**Cause.** Go gives every goroutine an equal turn, and each step of the log waited behind all the requests that were ready to run. The 429 was no help, since it comes only after a request's key
has been worked out, and the log must move for the hall to see that it is crowded.

**Fix.** Once a node has needed over 2 s to hear back from its log, requests pass one at a time for each processor (`internal/api/stile.go`). Each first lets other work run, until a processor is free or for 250 ms.
Addresses take turns, and a request that has not passed in 8 s gets 503. An appeal never waits there, since its window closes as the log moves.

On one core the log then went on, in four runs of four, at a block every five or six seconds on average, with pauses of about half a minute. That is too slow for the run to pass.
In the first two, appeals still waited like the rest, and the change of validators was done after 160 s and 317 s. One was followed to its end: it broke no promise, but none of its appeals was taken.
In the other two, as the code now is, the change was not done in time. Two cores kept up with or without an earlier form of the fix. It was not run at full size.

**Test.** `TestAFloodOfRequestsDoesNotGoAheadOfASlowLog`, in `internal/api`.

**Cost.** A node whose log is slow, and which has no processor free, takes as few as four requests a second for each. A node that keeps up, or is idle in an outage, is as it was.

**Still open.** Such nodes are slow to answer anyone until the clients ease off. Even to refuse a request takes a processor, and the clients may send any number.
A flood that is sent as appeals can still stop the log, which costs only time. A party that cannot get a read through may learn of an answer too late to appeal.
A node also sees only its own goroutines, and not the other processes that starve it. `TestClientsThatNeverEaseOffAreAnsweredInTime` is the run above, and is expected to fail on about one core under the race detector.
It passes on a machine that keeps up.

Three other forms were tried on that core. To yield only once, or to rest as long as the yield took, kept the log moving, but the change was not done after four minutes. With no limit on the wait, the nodes served only requests whose clients had left.
