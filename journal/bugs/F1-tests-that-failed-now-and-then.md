# F1: several tests failed now and then, and two of the causes were in the product

**Found by** an independent review, which ran the tests on a crowded machine.

**How it showed.** An independent review ran the tests under the race detector, many packages at once on three cores.

| test | cause | fix |
|---|---|---|
| three of `outbox`, 1 to 2% of runs | Waking with nothing to send counted as sending, so the next record waited a gap. | Only a batch sets `lastSent`. `TestWakingWithNothingToSendDelaysNoRecord` fails without that. |
| two of `node`, "gave up waiting for a scrub" | The scrub rested 100 times as long as it had worked, by the wall clock. A node that was frozen for an hour would not have scrubbed for four days. | No rest is longer than a second: `TestAProcessThatStoodStillGoesOnScrubbing`. |
| two of `client` | They expect one node to be asked, but after 20 ms of real time the client asked the next too. | Their client waits a minute for a node. What they assert is the same. |
| `wrecker`, "address already in use" | It drew ports that the kernel also hands to outgoing connections, and let them go. The tests of `order` and `bench` had ways of their own, which could meet. | All draw from `lab/ports`, which keeps a port for as long as the process lives. |

**What it cost.** A scrub may take more than a hundredth of a core while it reads something that takes over 10 ms, such as a checkpoint.

**What is left.** The review also saw `TestStatementsOutlastEveryDiskInTurn` and `TestANodeWithSilentNeighboursFindsOthers` run out of time once each, under extreme load.
No cause but starvation was found, and their limits are as they were.

## A backlog that drained too slowly

`TestABacklogIsBoundedAndDrains`, in `internal/order`, twice ran out of its 90 s under the race detector on an overloaded machine. The log was still making blocks.
Over three quarters of its processor time went to code outside Go, which is the detector. Its disks in memory copy a whole file at each sync, and it writes tens of megabytes.
It now has real disks, which halved that time, and runs alone. It then took 11 to 13 s in six runs at a like load. Its entries, its assertions and its 90 s are as before.
