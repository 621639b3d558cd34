# A second review

A reading of code that only its authors had read, for bugs that lose data, give a wrong answer, split nodes, or let one
party stall the others. Each finding has a test that failed before its fix. The review of tests is in [swarm](swarm.md).

## Found and fixed

| what happened | fix | test |
|---|---|---|
| **Replays silenced an application.** Any validator can copy a signed request from the log and post it to honest nodes. They carried each copy, ran into debt for it, and then went unheard for that application, appeals included. At 400 validators, ten copies a second keep a node in debt. | Only a debt for forgeries keeps out a new question or appeal. | `hall`: `TestAttackSilencingAnApplicationWithItsOwnRequests` |
| **One replayed nonce kept a restarted node from signing.** The node offered a new nonce while its last was on the way, then took that one for a twin's and offered another. It never ended while a nonce took two blocks to land. | A node's own nonces, and any that it has already seen in a block, do not make it start over. | `order`: `TestReplayedNoncesDoNotKeepANodeFromSigning` |
| **An appellant voided an audited payout with no vote.** The lifetime allowed for one answer's windows. After an overturn, appealing at the end of each new window ran it out. | Time spent in windows is added, and a hearing gets 10 s more. | `hall`: `TestAttackAppealingUntilTheLifetimeIsOver` |
| **One stuck question voided those behind it,** under `order: submission`. They had used up their lifetimes in line, and ended as soon as their audits were called. | Waiting in line does not count. | `hall`: `TestWaitingInLineCostsNoLifetime` |

The first fix for appeals gave every hearing 30 s. Swarm number 2302, with four appeals an answer, then outlasted its
drain, so the extra time is now bounded for the whole question. 2302 is kept in the swarm's `testdata`.

## Read, and nothing found

- **Batches.** Both ways of checking a signature use ZIP 215. A batch has several encodings, since varints may be padded,
  but only its sender can sign one, and repeats are told by content.
- **Snapshots of the hall.** What `Freeze` shares is never written again. What it leaves out is rebuilt, or is empty
  between blocks.
- **Promises 4 and 6.** Steering only removes rungs, and an absent seat still counts. An audit's proposal, bench and ladder
  are fixed before its seal exists. The exact bound is under 1e-9 for every size from 50 to 130 with every size of bench.
- **Snapshots between nodes, the seam with CometBFT, lists, streams, batches and webhooks.** These were read, not attacked.

## Left as it is

- Liars who are passed over as leaders stay among the first seats, so a right proposal falls more often than the ordinary
  risk says. It costs a round, and does not help a false one pass.
- A third of liars and one honest validator that is far behind shut the hall's door to every application.
- Replays can still hold up an application's retries, templates and contracts.
- An outcome that is accepted at the very end of its lifetime can still be lost to a slow hearing.
