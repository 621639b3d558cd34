# Carrying a network to new rules

Twice a new build told operators to found a new network. An outside test of 10c770f6 also showed that a node with newer records reported ready with an empty state,
that a second one halted the network, that `restore` said "Restored" of a backup it could not run, and that one error advised removing the data.

## The design in brief

**No old rules are kept.** A network stops at a checkpoint, and its operators convert that and seal the result together, off the log. Switching at an epoch needed no stop,
but every release would have carried all the rules before it.

## How the rules change

| option | what it costs | verdict |
|---|---|---|
| switch at an epoch, as 10c770f6 planned | every release keeps all earlier rules: the old `contract`, `certificate` and `kernel` alone are 14,000 lines | deleted |
| an exporter built from the old source, which replays to any height | needs no quiet, but a second program, and a state that nobody sealed | not built |
| stop at a checkpoint, and convert it | a few minutes of refusals; a reader of about 700 lines | built |

## Who vouches for the converted state

The first plan had operators sign its digest, and every latecomer check over two thirds of those signatures. That is a second kind of trust, which snapshots and the scrub would both have to learn.
But the operators hold the seal's key. So they seal the old log's last height, off the log, with a link to the last old seal and the new checkpoint under it. Snapshots and the scrub stay as they were.
The danger is that such a seal is a provable fork if the old log goes on. So a share is posted only after over two thirds have closed their directories to the old program, and have signed that.

**What failed.** A checkpoint names the last sealed root, and this one cannot name its own height's. So at first the next seal linked past the upgrade's. Every test passed, since none restarted a node
afterward. A dev cluster that was started again did: each node's scrub found the broken link, and set its store aside. A restored node now takes that link from the checkpoint's proof, and the test restarts them all.

## How the log goes on

A plain restart would have needed no agreement on the last block, but the new program would then apply old blocks as empty ones, and a block that was locked under the old rules could still be decided.
A recovery voids that, and also works after a reboot with a validator down. But every recovery made `seq` jump to 15 digits. A recovery is now marked *planned* in the headers, and such a one spends no numbers.

## Telling that the stop was quiet

A node that is killed loses what it had lately stored, so its store can look quiet when it was not. The trial of this cured that by running each old node alone until it had replayed.
Nothing is acknowledged without a seal, and every share is on the log, so the upgrade reads the shares in the old blocks instead. That is about 130 lines, and one step fewer for each operator.

**A wrong guess:** that the checkpoint's own seal should be the only one after it. With 15,001 questions waiting on a dead model, steering kept calling for seals, and the stop was refused.
The cure would have been 15,001 quarantines. A seal that covers no receipt, result or notice is now passed over, if it is complete.

## The fingerprint

A digest of the source moves with every comment. One of a simulation's outcome moves with the judge and the lab, and would stop a network for a change that needs no stop. So the test replays a recorded log,
of 236 kB, in 0.6 s. It reaches 64% of the statements of the hall, kernel, steering, count and accounts. A change on another path does not move it.

## Measured

Four validators on one shared machine of 32 cores, with stub models.

| run | result |
|---|---|
| `scripts/upgrade/drill.py`, at 20 questions a second, with one down and one killed in mid-upgrade | converted in 2.7 s; all four ready 12.8 s after the stop; 1,240 results alike; no policy paid twice |
| 95,001 policies, 50,000 results, 30,000 accepted and 15,001 pending questions | a dry run took 9.6 s and 725 MB; every pending question ended afterward |
| `dev --upgrade-from` | 69 s, nearly all of it the wait for the old program's checkpoint |

## Format 1

The release before, fb83952, was refused. We listed both releases' stored types, and compared them. Nearly all of format 1 is format 4 without some fields.

| option | what it costs | verdict |
|---|---|---|
| a second reader | about 700 lines, most of them copies | not built |
| convert format 1 to format 4 first | a writer of a dead format, and a checkpoint that no seal covers | not built |
| one reader, with the added fields tagged | about 250 lines; each row of format 1 is decoded three times | built |

Four things could not be left zero.

- **Counters of open appeals and of a holder's open questions** would have gone negative. The loader now works them out, for both formats.
- **An appeal's reason** had no note in the books, so a keeper would have dropped it as an orphan. Vote records have its hash, but nodes keep those for different times, so the state cannot be made from them. Such a text is held against the record, or else kept.
- **The file `signed`** cannot be read by the old program once ours has written it, which the first step of a recovery does. So an upgrade uses a stand-in until its operator has consented.
- **A block was not synced before it was applied.** So the check for quiet also reads the block that a node last voted for, from the notes of consensus.
  One drill met this: all six nodes were killed just after a revocation, and all lost its seal. To refuse every such vote failed too: after a clean stop, four nodes of six had one.

The specimen found two faults of ours. Padding missed a struct inside a map. And an appeal that was open during the upgrade gave a record that `verify` refused, since format 1 did not note how far its window had run.

Today's parser takes all 1,538 templates that fb83952 parsed in the tests of its contracts, accounts, judge and examples. Three of them need a move.
The drill failed twice before any upgrade, among four validators: with one down, the old program kept a claim pending, waiting for it. For that release it runs among seven.
One more run stopped just after a block had called for a seal, and was rightly refused. The drill now stops again in that case, as the manual says.
It then passed at its first stop: converted in 4.4 s, all seven ready 16 s after the stop, 1,306 results alike, and no policy paid twice.

## What is left

- Old votes cannot be unpacked without the old templates' code, so an old record shows its seats and not their votes, and `verify` says that it has not checked those.
- A request that was refused after the checkpoint is not remembered as refused. Its signature lasts ten minutes at most.
- A paid incident keeps the beginning that the old rules found, though that may be a guess at an hour. If its page gives only a day, a later claim on it can end undetermined.
- A suspended application can still appeal or revoke a key, and so spoil a stop.
- The old formats keep the shelf and blocks as format 5 does, so today's `store` and `order` open them. Whoever changes those must move the old way into `legacy`.
- Rules 1 let a beginning join an incident from twice the tolerance away, past the end of its hours, and kept no note of it. Today's rules allow one tolerance, and take one beyond that for another incident.
- Format 1 listed no recovery in its headers, so an upgrade forgets those. No specimen has had one.
