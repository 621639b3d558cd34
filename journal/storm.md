# A storm that owes a quarter of a million policies

**The problem.** In `consortium` and `catastrophe`, twenty insurers watch a million policies, and one storm owes 252,000 of them. The last payment must reach its payer within 90 s.
The schedule takes up to 30 s of that, and three hearings and a window about 15. Reading the code showed four reasons why it could not be done.

- Each insurer checked each subject by itself: 1,300 to 3,000 checks a second with no news, against a limit of 400.
- Each block's claims had a fresh hearing, and each claim was ruled on again after it was paid.
- The agenda was one queue, with 100 ms a block, however long a block took.
- Each payer's stream proved and decoded everyone's results, and kept its own.

## What we built

| change | why, and what it gave |
|---|---|
| A subject has one row, one check and one finding. Its applications take turns | A twentieth of the checks: 67 a second in `consortium`. |
| Members are kept by class of terms | A finding that pays nobody costs one ruling and one seek a class: 20,000 policies of ten kinds are priced under 3 ms. The lab's terms nearly all differ, so it gains little there. |
| Claims share hearings within `max_age` | A claim that joins a decided hearing is counted once, and accepted in its own block. It is safe because the sure check displaces every earlier hearing on the subject. |
| A claim that brings what it was opened for needs no review | It saves a second ruling and an entry on the agenda for each. |
| A queue for each application and kind of chore | One insurer's backlog no longer stands before another's checks. |
| Policies are read and ruled on side by side | That is 45% of the hall's work for a claim. It saves no CPU, and a twin hall that works in turn must agree. |
| A stream reads by the owner's index | A payer's node proves only that payer's results. |

The first five were built together, and not timed apart. `go test ./internal/hall -run - -bench AStorm/16 -benchtime 1x` pays 100,000 claims whose terms all differ, with the shelf in memory.
Three runs of each, by turns. The machine was overloaded by up to ten times, so only the first row is steady.

| | before | after |
|---|---|---|
| from the news to the last result, in the hall's time | 135 s | 33.5 s |
| µs of clock time a claim | 530, 812, 761 | 186, 893, 282 |

The later figures also have the same day's work on counts and contracts.

## Sharing a check among rivals

One application must not be able to blind another by spoiling its turn. So each keeps its own schedule, and is spared a check only by an answer as recent as its own would have been.
If a check is still under way after one period, or five minutes, the next application asks, and the first is passed over for an hour.

At first the turn moved with every check. Each then met a cold policy, and cost 600 µs on a real node, most of it on the disk. An application now asks sixteen times running, on the same policy.
That shortcut had a hole, which an independent test found: a policy could be changed to read other pages, and plant its finding on a rival's watch.

Shared checks have one queue, which goes first. Two applications could lengthen it with costly subjects that only they share. Any one application's queue would be worse, since that application could fill it.

## Pace

**A wrong guess.** The hall's clock stands still while seals are late, so we expected a share of that clock to be brake enough. But the clock runs a second ahead of each seal, and every block had a least share.
On four starved validators, acknowledgements stopped for ten seconds, and a quarter of the ordinary claims were refused. The agenda now has a window, as TCP has: three blocks' worth of work, from 0.4 to 0.9 s, may await its seals.
Four validators at a like load then paid everyone in 126 s and refused nothing. That run had no paused validator, though, and with one of the four always paused a fifth were still refused.
The window is no cure for having no processors: sixteen validators with a third of a core each refused claims too.

A correction has every policy held against the new finding, and nearly all are owed nothing more. In `sim`, with 300,000 policies struck, the last payment came at 66 s with no correction, and at 75 s with one.
Giving those passes a full turn in every 32 blocks gained nothing (76 s), since twenty queues then had one in most blocks. With only the time that is left, and a short turn in 64 blocks, it was 72 s.

## Measured

Sixteen real validators, two threads each, on one machine of 32 cores that had other work. Each run is listed.

| `consortium` | seed | load average | last payment | missed, wrong | ordinary p99 | refused | memory |
|---|---|---|---|---|---|---|---|
| as it is | 104 | 140 | stopped at 145 s, with 36% paid | | | 22% | |
| as it is | 105 | 50 | 78.5 s | 0, 0 | 18.1 s | 0 | 2,164 MB |
| corrected after 25 s, and a validator killed 5 s later | 106 | 100 | stopped after 90 s, when 32% were paid | | | 0.6% | |
| the same | 107 | 35 | 79.6 s | 0, 0 | 16.3 s | 0 | 2,115 MB |
| the same | 108 | 26 | 74.1 s | 0, 0 | 15.8 s | 0 | 2,140 MB |

So it needs about 22 of the cores to itself. The three runs that ended had no violation. A validator that is restarted took 56 and 58 s to catch up, which was after the last payment:
the others are then working as fast as it can replay. In seed 105, seven of one validator's 464 blocks took over a third of a second to apply, and two of those over 1.1 s.

`catastrophe` in `sim`, at 400 validators with a log delay of 0.6 s, took 74 s. Thirty small runs with corrections at 8, 15 and 25 s missed no policy, and took 43 to 51 s. That is the floor which the schedule sets.

During the payout a validator uses 1.35 cores, or about 290 µs for each policy that is struck:

| | share |
|---|---|
| the checkpoint: its sum, and saving the shelf | 23% |
| reading the policy from the disk | 10% |
| decoding it, binding its terms, and the first ruling | 9% |
| opening the claim | 8% |
| its count | 7% |
| settling it | 9% |
| sealing and storing its result | 6% |
| the collector | 6% |
| the log, the desk, the API and the rest | 22% |

A question that only joins a hearing has a floor of about 30 µs, so we are ten times above that. No one part is large. The next steps would be to keep a member's state in its policy,
which saves a row of three (about 7%, by the profile), and to keep a watch's policies together on the disk, which would turn a random read into a scan.

## Delivery

All three SDKs already checked one signature for each height, and webhooks already heeded `Retry-After`. One webhook whose receiver takes 50 ms gets 6,900 events a second.
`TestAPayoutOutlastsItsReceiverAndItsNode` has the receiver drop requests, and then kills its node, in the middle of 12,000 payments.

Our first stream looked for the last sealed result by walking back over those that awaited their seals. In a storm those are thousands, and it took 15% of a node's CPU. The seal's own total names it.
