# The promises under faults

This is an independent review, by someone who wrote none of the system. It lists what is promised, records what clients send and get
back while real validators fail under load, and holds the record against each promise. It then asks whether the fault tests that changed with the
second design are as strict as those that they replaced. The client and the checker are a few hundred lines of Python, which share no code with the project and are not kept in it.

## What is promised

| promise | where | how the record was held against it |
|---|---|---|
| Nothing acknowledged is lost, and it ends in bounded rounds | brief; [promise 1](../docs/PROTOCOL.md#the-promises) | no 404 after a 202; in the end every node has it as ended, in 24 rounds at most |
| Final never changes, and is the same at every node | brief; 2 | every ended reply is equal in every field, its proof included |
| Finality is in acceptance order, and no status goes back | brief; 3 | positions, acceptance heights and `seq` rise together; no read that began after another ended shows less |
| A committee is not outvoted | brief; 4 | each count that passed has its bar of distinct seats with that award, and the bar is 60% or more |
| Partitions only delay | brief; 5 | all proofs of one height lead to one root and one signature; no node saved a fork or a double signature |
| No cheater is paid, and no valid claim is stopped | 6, 7 | each award is the one that the posted story calls for, or its correction after an appeal |
| A fault costs time, never the answer | 8 | a clear claim is undetermined only if a fault outlasted its patience, and then says so |
| Each side gets its window and its two appeals | 9 | windows by the record's times; every appeal that got 202 is in the record once; none that reached a connected node 1.5 s before its deadline is refused |
| One key names one question, and another body gets 409 | [API](../docs/API.md#questions) | the id is worked out afresh; a fifth of claims go to three nodes at once, and a fifth are sent again at the end |
| `paid` is 0 until final; an incident pays once, within the cover | API, [policies](../docs/POLICIES.md) | every payment is worked out afresh; a contract's state never lacks a payment that a client has seen |
| A watch claims by itself, once | policies | 20 watched policies, half of them also claimed by hand as the news breaks, are each paid exactly once |
| Events are the same at every node, with no gap | [API](../docs/API.md#events) | one follower changes node at every page; every node's whole list is compared |
| Webhooks come at least once, in order on each contract | [API](../docs/API.md#webhooks) | three nodes deliver to a receiver that fails 3% of the time |
| Statements are kept, and exports verify | API | each statement is read back; 25 exports a run go through `tallyhall verify` |
| `kill -9` is safe, and a lost, old or damaged disk mends itself | [operating](../docs/OPERATING.md) | no process dies by itself, and each is ready again within 75 s |
| One disk is enough to recover, and results stay final | operating | the same checks, across `tallyhall recover` |

**Not checked here:** lying validators, and so the probabilities in promises 4, 6 and 7; changes of validators; backups; full disks; the loss of
unsynced writes; amendments; batches; privacy; and anything at 400 validators. The seal's signature was checked only by `tallyhall verify`.

## The runs

Each is a `tallyhall dev` cluster on one shared machine of 32 cores, whose load was between 13 and 317. There are 180 policies, with windows of 5, 8 and 45 s, and some
with little cover. Claims come at 4 to 30 a second, to random nodes. Of them 5% are corrected after acceptance and 2% are ambiguous. All that are corrected, and 15% of the rest, are
appealed, by either side or both, up to three times. Every node is read all the while.

| run | validators | faults |
|---|---|---|
| dead | 7 | two are dead for 150 s |
| chaos | 7 and 10 | in random order: `kill -9` or SIGSTOP of some, most or all; five kills in a row; empty disks, killed again as they catch up; old disks; bits flipped in stopped and running nodes |
| heavy | 7 | the same, at 30 claims a second |
| disks | 7 or 10 | only those of disks, and killing all. In later runs the file `signed` is rolled back too |
| cuts | 7 | partitions by relays: a minority, halves, one way, and halves with a bridge |
| busy | 7 | every node is stopped for 0.05 to 3 s, again and again, and half of all claims are appealed |
| recover | 7 | all are killed, and three and then six lose their disks. In later runs they lose `signed` too, and the operators recover |
| dark | 7 | all sites and models hang for 8 s and then 60 s, during a kill. A third of the policies have a patience of 30 s |

| build | runs | claims | found |
|---|---|---|---|
| on a stock CometBFT node, first | dead, chaos, busy | 2,547 | the lapse below, and mistakes of the review's own |
| on a stock node, again | dead, disks, cuts, recover | 2,953 | the crash below, and three more lapses |
| on our own log, with the lapse mended | all, some twice (13 runs) | 11,397 | no broken promise; findings 3 and 4 |
| the same, later and longer | chaos among 4 and 7, disks and cuts among 10 | 7,628 | findings 3 and 4 |
| commit 8ba8f61, "node: leave the collector room for the larger heap that hearings have at the peak" | all nine | 9,184 | findings 4 to 6. Two runs were spoiled by the review, and repeated: see below |

With two of seven dead for 150 s, no clear claim ended undetermined, once the review's own mistake was mended. In the two dark runs 94 did, all on the impatient policies, after their
patience, and each named the sources or the models. The checker was given five planted faults, and reported each.

## Findings

1. **A healthy node crashed.** Among ten, while others were being killed, one died of a nil pointer in CometBFT's block sync (`BlockPool.PopRequest`, v0.40.1, with `adaptive_sync`). By our reading, a
   peer that is removed between the peek at its block and the pop has its request reset. So any peer could have crashed a node by sending a block and hanging up. The log
   [went back to our own gossip](stock-or-ours.md) within minutes, for other reasons, and does not run that code.
2. **An appeal lapsed because seats were slow.** Once three of seven had borne out a sure answer, it could not be overturned, so steering read again and then gave up, even with the
   fifth vote one block away. The answer was right, but the appeal cost a second reading, was shown as lapsed, and got its allowance back. Steering now waits for seats that are on the log and could
   complete the count, until their last chance (`TestAnAppealDoesNotLapseBecauseSomeSeatsAreSlow`). In the busy runs since, none of over 1,000 appeals lapsed.
3. **An appeal can still lapse when validators are down.** Two did, where some were dead and others mistaken. The dead could not have overturned the answer, so this is as the protocol says. It uses one of that side's two appeals.
4. **Statements are lost with all three of their keepers' disks.** It need not be at once: 90 of 189 were lost among four validators that were wiped one at a time, and 165 in all. Nothing copied a text again. No result depends on them. Keepers [now repair each other](statements.md#repair).
5. **An outage that outlasts the patience can cost a right appeal, and the claim is paid.** A claim was accepted, the report was corrected, and the payer appealed. All sites then hung for 60 s, with a patience of 30 s.
   The appeal lapsed, and the sure answer became final and was paid. That follows the rule for appeals, but here a fault cost the answer, which promise 8 denies. The payer had a second appeal, and did not use it. It has [since been mended](an-unheard-appeal.md).
6. **An appeal sent to a node that is cut off can miss a short window.** One waited 11 s there, and was then refused. It was never acknowledged. A client must move to another node.

**The review's wrong guesses.** Its first runs showed dozens of wrong and undetermined answers. It had asked in the instant that it posted each story, and the sites take two seconds to show one.
It also expected a window after a side's first appeal when that side had since used its second. In the last round it judged a process by its first thread. So it ran `recover` before
the killed nodes had gone, was refused, and left that log halted; and it took a node that was starting itself afresh for dead. Both runs were repeated with that mended, on the same build and seeds, the second one shortened.
Their 1,054 claims all ended as promised. Changes made after that commit have not been through this check.

## The fault tests that changed

Each was compared with its form at commit 7d4b82c.

| test | verdict |
|---|---|
| `TestACorruptStoreStopsTheNodeWithAMessage`, now `TestDamageIsMetInTheMiddleOfABlock` | As strict. The damage is the same, and the node must now mend itself, with no panic and no status going back. The scrub may find the damage before a block does |
| `TestWhileSealsHaveStoppedNoNewWorkIsTaken`, `TestAReplayBlamesAFalseShareAgain`, `TestAReplicaRecoversFromAnyBlock` | As strict. Each failed when the rule that it guards was taken out |
| `TestAtABoundaryOldKeysAndOldSharesStopCounting`, `TestATransferSurvivesAPowerLossAfterAnyFrame` | Stricter: both now reopen what a power loss would leave, and the second checks the shelf |
| `nodeIsKilledUnderItsReaders` | As strict as the new promise, which is order on each contract. A gap or a repeat still fails it |
| the wrong leader, in `e2e/claims_test.go` | Stricter: the same 168 claims, and the lead must pass within the first round |
| `TestKill`, and Brightwater's kill test | As strict, with the same kills. They expect 100 where they had 150, since an incident pays once, and paying twice would give 150. Neither now runs out of cover; the runs above do |
| `accounts/attack_test.go` | Was looser, or not comparable: 2,000 costly questions, 50 parses and 25,000 signatures, among 7 validators. **Restored** to the old 10 parses among 40, and 500 signatures among 400. The limit on questions is 1,125, which is the old 500 for a loop 2.25 times cheaper |
| the old hall's attacks and stories | Safety is tested far better, by the kernel's explorer, fuzzer and planted faults. But those replace steering, and the attacks on it were gone. **Restored** in `internal/hall`: six ways to stop a claim, a forged split, censored votes and appeals, framing, appeals to the end of patience, a pause in an appeal, a halted log, waiting in line, allowances, the bench, spanning operators, shutting the hall, and a fuzzer with epochs. All passed as ported |
| the old judge's | Sites that hang, and fetches that nobody wants, were no longer tested. **Restored,** and they pass. Watching, alerts and races went with their rules |
| `internal/lab/sim` | The same seeds, limits and loads. The test that the liars are strong enough now uses a network that is too small, since the plain rules are gone. No test looks for honest validators being convicted, since only a false share now convicts |
| `internal/lab/swarm` | The same 200 numbers and past failures, and 60 more. One new excuse: see below |
| `internal/node` | As strict, and there are more |
| `internal/order` | As strict, but for one point below. With the stock node, its tests had lost false blocks for a laggard, a hang on closing, and power loss in the write-ahead log. They came back with our own log |

**Four are weaker, and were not restored.** The first three follow from choices of design.

- **An injection that seconds a false page pays cheaters again.** The five `an-order-seconds-a-false-page` files guarded [a mend](wrong-answers.md) that was removed, since it missed most real attacks and
  denied honest claims. They now pay 19 of 203 fraudulent claims, and pass by an excuse: the same world must pay nobody with either kind of page alone. The excuse is narrow, but the tests no longer show what their names say. It has [since been narrowed](a-false-quorum.md).
- **An unusual model family is benched.** A quarter of 40 who differ together on one question in five were never benched before. Now all ten are, for a time. Over ten minutes they were first in 19% of draws. This has [since been mended](benching-the-honest.md).
- **Appeals have no bounded share of a validator's model.** Within one application the oldest question goes first, so a flood of appeals on old claims delays all of its new ones until it is through. `TestAFloodOfAppealsStarvesNobody` has no heir.
- **The file `signed` is outside the tests' power loss.** It is a real file, where the last signature used to be on the disk that drops unsynced writes. By reading it is synced before each signature leaves, but no test would have noticed if it were not. [One does now](recovery.md#measured).

Also without an heir are the old stories of a newcomer that catches up late, and the long run of claims while validators come and go. `e2e/membership_test.go` and the fuzzers cover part of that.

## On the final code

A second reviewer repeated three of the runs at `bb4dc18`, after the last fixes, with new seeds: chaos among 7, disks among 10, and dead. All 2,326 acknowledged
claims ended, and no promise was broken. The other runs were not repeated.
