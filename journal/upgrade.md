# Carrying a network to new rules

Twice a new build told operators to found a new network. An outside test of 10c770f6 also showed that a node with newer records reported ready with an empty state,
that a second one halted the network, that `restore` said "Restored" of a backup it could not run, and that one error advised removing the data.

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

## What is left

- Old votes cannot be unpacked without the old templates' code, so an old record shows its seats and not their votes, and `verify` says that it has not checked those.
- A paid incident keeps the beginning that the old rules found, though that may be a guess at an hour. If its page gives only a day, a later claim on it can end undetermined.
- A lying validator can still carry a request, and so spoil a stop. The refusal names it, and the others must then shut it out.
- Format 4 keeps results, seals and blocks as format 5 does, so today's `store` and `order` open them. Whoever changes those must move the old way into `legacy`.
