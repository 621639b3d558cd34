# POST5: a validator whose uplink is too slow for a burst is not heard while that lasts

This bug is open. An earlier fix of a bug by this name was lost, with its description, and this may not be the same one. It was found in the search that found [POST4](POST4-bursts-on-slow-uplinks-halt-the-log.md).

**How it shows.** One of four validators has an uplink of 1 Mbit/s, and each is sent 100 claims a second. The log goes on, but that validator gets next to nothing onto it for 90 s, not even a nonce. So its seats are silent and its clients get 503. No answer is wrong.

**What was tried.** `TestSurveyOfSlowLinks` runs real outboxes and logs under four loads, for a minute and then half a minute of rest. The figures are the longest gap between two blocks, and the longest that any node's nonce took, in seconds.
Each is one run, and runs differ by up to a half. Claims have a kilobyte, and a load of policies 200 kB. A star marks a run from before the fix of POST4.

| validators and links | 100 claims a second at each | a load of policies at each, every 5 s |
|---|---|---|
| 4, at 10 Mbit/s | 0.7, 0.8 * | 6, 9 * |
| 4, all 500 ms apart | 7, 8 * | 4, 7 * |
| 4, at 10 Mbit/s and from 0 to 600 ms apart | 3, 5 * | 4, 7 * |
| 4, of which one is 600 ms from the rest | 2, **64** * | 3, 4 * |
| 4, at 4 Mbit/s | 13, 15 | 15, **55** |
| 4, of which one has 1 Mbit/s | 4, **89** | 9, **51** |
| 4, at 1 Mbit/s | 22, **89** | **60**, **85** |
| 10, all 500 ms apart | 9, 11 | 10, 13 |
| 10, at 10 Mbit/s | 10, **36** | 17, **85** |
| 10, at 4 Mbit/s | 19, **89** | **57**, **85** |

**Causes.** There are three, of which none is mended.

- A node goes on sending the parts of its own proposal after the round has failed, beside three copies of each large offer. Its uplink stays full, so it falls behind, and proposers drop an offer that is eight blocks old ([ST-50](ST-50-a-distant-node.md)). The distant node meets that limit too.
- An outbox learns that its window is too large only when a batch lands or expires, which takes 100 blocks. Its short batches wait behind the long one.
- Each height begins again with the largest block, and needs several failed rounds to find one that fits.

**What failed.** To wait longer for a member's answer after a long offer, and not hang up and send it again, changed nothing that stood out from the noise. Nor did cutting every batch into entries of 16 kB.

**Test.** `TestAMemberWithASlowUplinkIsHeardThroughItsBurst`, in `internal/order`.
