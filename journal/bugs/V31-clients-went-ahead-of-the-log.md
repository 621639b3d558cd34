# V31: a node that was short of processors served its clients ahead of its log

**Found by** a run of four validators on one core, with a load that had failed a test on a busy machine.

**How it showed.** Four validators under the race detector shared one core with their clients, who made 15 claims a second and sent again whatever got no reply.
After the first minute the log made two blocks in three minutes, so nothing that had been acknowledged could end. The same load had failed once on a very busy machine ([F5](F5-tests-that-were-in-a-hurry.md)).

**Cause.** Go gives every goroutine an equal turn, and each step of the log waited behind all the requests that were ready to run. The 429 was no help, since it comes only after a request's key
has been worked out, and the log must move for the hall to see that it is crowded.

**The cause is mended.** Requests now pass a turnstile in order (`api/limit/turnstile.go`). One lets all other work have a turn, and then at most 16 pass, for no longer than that took. It is always on, does not ask why a log is slow, and refuses nobody.
`TestAFloodOfRequestsDoesNotGoAheadOfASlowLog`, in `internal/api`, passes without its mark, and so does the test that undid the first fix.

Four validators with one thread each ran beside 4,500 clients that never paused, spread over three of them. This is one run of each, side by side:

| blocks in 25 s | before | with the turnstile |
|---|---|---|
| as built | 117 | 155 |
| under the race detector | **0**, and most replies were 503 | 153, and every reply was 200 |

**Still open** where the machine, and not the node, is what runs short. In the first run above each node gets under a fifth of one core, under the race detector, and the clients' retries take the rest.
A node cannot give its turn to another process's log. With the turnstile the log made a block about every five seconds there after two minutes, links timed out, and a longer run stood still for over a minute at a time.
`TestClientsThatNeverEaseOffAreAnsweredInTime` is that run. It did not end in nine minutes, so it keeps its mark. It passes on a machine that keeps up.

**Where the time goes there.** A later run had again not ended after nine minutes, with gaps of 12 to 20 s between blocks. In another, we dumped every node's goroutines after 50 s. The turnstile was doing its job:
996 requests waited at it, and few were ready to run. But 257 fetches and 81 model calls were under way for questions that had been taken, and the log took equal turns with those.
To delay 503s for a client that ignores `Retry-After` would still leave about 470 requests a second, by arithmetic, and was not built.

**A second cause: its links did not last.** A profile of that run showed the nodes spending as much on handshakes with each other as on their clients. A link was dropped after 2 s of silence, a handshake after 3 s,
and a scout's call after 1.6 s. A starved node is itself that late, so it dropped sound links, and most new ones ran out of time after it had paid for them.

Now a node times its own naps, and stretches those limits and its pauses between calls by up to ten times (`order/mesh/slowness.go`). The test is `TestAStarvedProcessDoesNotTakeItsOwnDelayForSilence`.
The cost is that a starved node notices a real cut that much later. This is one run of each, side by side on a core each, for eight and a half minutes:

| after the first minute | blocks | questions ended | longest stretch with no block |
|---|---|---|---|
| before | 25 | 125 | over 90 s |
| with stretched limits | 61 | 752 | under 60 s |

The test still does not end in time. Those nodes end about three claims a second, and are sent fifteen. At one a second it passed on such a core even before.

**A door that heeds the processor was tried, and dropped.** A node gave 429 to new questions while its naps ran 100 ms over, or in a second run 300 ms. In four and a half minutes the two ended 227 and 430 questions, against 509 with no such door.
Blocks came no faster. These clients send a refused question again in half a second, so about 800 requests waited at each turnstile. No one kind of work stood out in the profile any more, so no turnstile for the desk was built.

**A fix that was undone.** Once a node had needed over 2 s to hear back from its log, requests passed one at a time for each processor. Each first let other work run, until a processor was free or for 250 ms.
Addresses took turns, and a request that had not passed in 8 s got 503.

On one core the log then went on, in four runs of four, at a block every five or six seconds on average, with pauses of about half a minute. That was too slow for any of them to pass.
In the first two, the change of validators was done after 160 s and 317 s. One was followed to its end: it broke no promise, but none of its appeals was taken.
In the other two, appeals did not wait, and the change was not done in time. Two cores kept up with or without an earlier form of the fix. It was not run at full size.

An independent review found it worse than the bug. A node cannot tell a log that its clients starve from one that is cut off or halted, nor its log's work from any other.
So a node that was cut off, with one processor that had other work, refused 162 of 200 reads of an ended question, which it [promises](../../promises/PROMISES.md) to serve.
`TestABusyNodeThatIsCutOffServesEveryReaderOfWhatHasEnded` shows that, and passes now. Revocations waited in the same line, and a flood that was sent as appeals went ahead of them all.
And since the log moved while reads were refused, a party could hear of an answer too late to appeal it.

Three other forms were tried on that core. To yield only once, or to rest as long as the yield took, kept the log moving, but the change was not done after four minutes. With no limit on the wait, the nodes served only requests whose clients had left.

**The test has moved** to `internal/node/overload_test.go`, since the checker that it borrowed was deleted. It keeps the rate, the retries, the appeals and the change of validators.
Its first form there had one policy in place of five, paused a validator where the old test cut one off, and checked only that the change was taken and that every claim ended in time.
Under the race detector on one core, the earlier test had not ended after 14 minutes, and that form failed after three, because the change was not taken in time.
It has since got back the policies, the cut and [many of the checks](../changed-tests.md#the-changes-after-b8e084f6).
