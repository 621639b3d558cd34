# F5: several tests took for granted what a busy machine does not give

**Found by** running the tests over and over on a busy machine, and by reading.

Each was found by running it over and over at a load of 100 to 500 on 32 cores, or by reading. In each the test was wrong, and what it asserts is as it was.

| test | how it showed | cause | fix |
|---|---|---|---|
| `TestARecoveryThatIsDroppedLeavesTheSignStatesConfirmed` | 4 of 180 runs waited in vain for a block | It stopped the nodes once all were cleared to vote. One might not have signed yet, and a mark with no vote may be a founder's old copy, so that node rightly would not help to restart the log. | Every test's cluster now runs until each node has signed. Three tests had such a wait of their own. It then passed 452 times of 452. |
| `TestJunkGetsItsSenderBanned` | a nil link, in 4 of about 60 runs beside 49 other tests on three cores | It dialled once. A dial has one second and a handshake three, and the failures' times fit those. | It dials again, as a peer does, and still sends its junk only once. |
| the same test | nobody was banned, once in those runs | A node hangs up on a peer that is silent for two seconds. If the machine stalls for that long after the dial, the junk is never read. Stopping the test's process for 2.2 s at random brings that about. | It sends the junk again only if the victim's log says that it hung up for silence. |
| `TestAStrangerGetsNoLink` | a member's dial timed out, in 1 of about 20 such runs | The same. | The member dials again. |
| `TestClaims/overturned` | its appeal came too late, once | It files two claims and waits two seconds for a correction before it appeals. At a load of 130 that took 5.1 s of a window of 8. | Its template has a window of 30 s. |
| two tests that appeal in the TypeScript SDK | 409, under load. Stalling the client for 7 s brings that about | They had the dev cluster's window of 5 s, and shared one thread with ten tests that check proofs. | They run apart, with a window of 30 s. One test in Python and two in `e2e` made the same bet, and have that window too. A longer stall would still fail them. |
| two tests of revocation in `api` | by reading | Their controls gave a webhook or a stream three seconds to deliver. | What must come has a minute. What must not come is listened for as long as before. |

**What is left.** At a load of over 400, many tests on real processes run out of time, or miss an appeal window of 8 s. Their limits are as they were.

A test on real processes that fails now prints each node's height and last lines, and `scripts/digest` shows those and the failing message.

In one run of CI at a load of about 270, `TestTheChecksPassATrueTranscriptAndCatchEachLie` failed too. Its validators run under the race detector, and its clients ask at a fixed rate and send again whatever gets no reply.
The nodes fell behind, and answered mostly with 503 or not at all. No result was wrong or lost, but the last reading of their histories ran out of its two minutes, and the removed node had not yet exited.

It offered a load whatever the machine could do. It was tried with all of its processes on one core. The clients' retries then took the nodes' time, the log stood still for minutes,
and the run was stopped after seven. Without the race detector that core bore ten times the rate, and a node's profile showed no one costly place.

Its clients now make no new claim while 45 are still being asked, which is three seconds' worth, and they make at least 200. On a machine that keeps up the rate is as it was, and so are all checks and time limits.
On one core it then passed four times of four, in 71 to 138 s, and twice with two runs on one core. `tallyhall-lab review` keeps its fixed rate.

That test is less strict on a slow machine, and the halt was the nodes' fault: [V31](V31-clients-went-ahead-of-the-log.md). So the old load is kept as it was, in `TestClientsThatNeverEaseOffAreAnsweredInTime`, which is marked for that bug.
