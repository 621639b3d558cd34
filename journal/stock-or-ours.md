# A stock CometBFT node, or our own around its state machine

**Problem.** The log had become 4,500 lines of our own gossip, storage and signing around CometBFT's state machine
([ordering](ordering.md)). It reached private fields by reflection, matched the text of log lines, and was stopped by a panic. An
independent review found four of its worst faults there. The choice had rested on one run of 40 nodes, with the stock node untuned.

**Outcome.** Ours stays, though the stock node won the trial. [The last section](#why-it-was-removed-again) says why.

**The rule, set beforehand.** Take the stock node if `peak` at 400 validators has a p99 of at most 22 s in one site and at most 40 s
across three continents, on at most 1.5 cores a validator.

## The trial

The commit "order: a trial of a whole stock CometBFT node, through its public API alone" has both in one program. They share the
protocol (which was still the first design), the courier, the pool and the timeouts that follow the network. All runs were on the
same 100 virtual machines of 8 cores, four validators to each, with seed 1901, once each. The machines were shared, their traffic went
through tunnels, and they differed in speed. The continents were 80, 150 and 200 ms apart.

| `peak`, 269,702 questions | wait p50 | **wait p99** | acknowledged, p99 | cores | memory |
|---|---|---|---|---|---|
| [ours, one site](reports/log-ours.json) | 9.3 s | **16.0 s** | 3.6 s | 0.89 | 1,517 MB |
| [stock, one site](reports/log-stock.json) | 11.4 s | **20.7 s** | 4.2 s | 1.09 | 1,555 MB |
| [ours, three continents](reports/log-ours-continents.json) | 16.2 s | **28.6 s** | 5.6 s | 0.67 | 1,544 MB |
| [stock, three continents](reports/log-stock-continents.json) | 18.9 s | **34.5 s** | 7.1 s | 0.98 | 1,556 MB |

None refused a question or broke a promise. **The stock node meets all three limits, so it replaced ours for a time,** in "order: a stock
CometBFT node replaces our gossip and stores". It costs 4.7 s of the p99 in one site, 6.0 s across continents, and 0.2 to 0.3 cores.
Its margin in one site is only 1.3 s, and the slowest machine was a limit in both of its runs.

**Tuning.** The log alone ran on those machines for 8 s with each setting, at 2.3 MB and 1,400 entries a second. These are one validator's figures.

| one site | between blocks | entry to block, p50 / p99 | cores |
|---|---|---|---|
| ours | 200 ms | 212 / 325 ms | 0.49 |
| stock: polls and flushes every 5 ms, 6 peers, 100 ms after a block | 307 ms | 375 / 555 ms | 0.83 |
| polls every 2 ms, flushes every 1 ms | 275 ms | 345 / 550 ms | 0.92 |
| polls every 15 ms, flushes every 10 ms | 347 ms | 437 / 698 ms | 0.72 |
| 4 peers | 296 ms | 363 / 527 ms | 0.70 |
| 10 peers | 320 ms | 396 / 644 ms | 0.93 |
| 10 ms after a block | 200 ms | 282 / 470 ms | 0.90 |

We took 5 ms, 6 peers and 50 ms. Across continents that gave 533 ms between blocks, and 813 / 1,210 ms. Four peers are cheaper, but leave
one node in 80 with no honest neighbour when a third lie.

**What failed.** The first full run of the stock node halted at height 410, and the fault was ours. CometBFT keeps 3.3 kB of a block for each
validator's signature, and panics if the application proposes more than what is left. Fourteen proposers died of that while the policies
were made, and 400 blocks later their turns came in a row. The table has the run after that was mended. Two tuning runs across continents, with 10 and 16 peers,
stalled. They still had that fault, which would explain it, but we did not run them again.

**Our wrong guess** was that stock gossip could not keep up at this size. The first trial had left its packets at 1 kB and its rate at 5 MB a second.

## What was built on it

The trial could not change its members, prune or join, and had a second port. The full build could, and reached no private field. Its
connections went through our own links, its reactors were wrapped to limit and check each message, and its stores were sections of our Pebble store.
None of that is in the figures above. It was no shorter than ours: 4,900 lines against 4,200, though with bans, evidence, the mark and recovery.
The newcomers of one epoch proposed in a row, and block sync took in only one block every 50 ms.

## Why it was removed again

- **The full build failed at 40 validators.** On three and four machines of 8 cores it made a block only every 0.7 to 1 s, on 0.6 to 0.8 cores a validator.
  It wrote 5 MB of write-ahead log a second on each node, which filled disks of 8 GB in 100 s, and it halted in both `peak` and `wreckers`. The first
  design on our own log gave a p99 of 16.7 s on those machines, on 0.31 cores. We did not find out how much of that was the tunnels and wrappers, and
  how much the stock node. Three runs of `wreckers` at 40 on one overloaded machine had been as slow, and we wrongly put that down to the machine alone.
- **With room to spare it worked, at a price.** On 10 machines of 8 cores, `peak` at 40 had a p99 of 15.6 s, but took 0.80 cores a validator. Forty
  validators would no longer have fitted on one machine of 32 cores.
- **The trial ran the first design.** Hearings take one more step on the log for each answer and appeal. In `sim`, at the delay that gives the first
  design 20.0 s, they give 22.9 s. So the stock node would be near 24 s, and miss the rule's 22 s by about 2 s. That is an estimate, not a run.

The commit "order: back to our own gossip and stores, with the mark and recovery" removed it. The mark, recovery, bans and evidence stayed. All that leans on CometBFT's
insides is now in `comet_seam.go`, and each has a test that fails if an upgrade changes it.

With ours back, `wreckers` at 40 validators met its limits on one busy machine of 32 cores: a p99 of 19.1 s, none refused, no violation, 0.34 cores and 607 MB.
Its fuzzers, which sign what they make up, reached 2,000 to 3,200 inputs a second on four workers.

**What we would do differently:** run the whole candidate, under the protocol that will ship, before deleting the other.

## What our gossip had dropped

An independent review then showed that one liar could crash or halt our log in three ways, two of which the stock node guards against. So we read its reactor beside ours.

| the stock reactor | ours |
|---|---|
| ends a connection that panics, and refuses heights below the first | had neither: [ST-1](bugs/ST-1-height-zero.md) |
| tells peers of majorities, of prevotes and of precommits | told only of the valid block's polka: [ST-3](bugs/ST-3-hidden-commit.md) |
| sends a peer the parts of the block that a majority chose | does not. Those who hold the block are shown the commit, and then serve it whole |
| sends only the votes of a peer's own round | sends the next round's too, which brought out [ST-19](bugs/ST-19-stale-lock.md) |
| checks each message's form, and a proposal's size | did so already |
| sends a laggard the commit and parts of an old height | serves decided blocks, from a peer that could hold its ear: [ST-9](bugs/ST-9-blocks-by-the-drop.md) |
| passes on late precommits for the last block | does not. Nothing here counts them |

A panic is still not caught where a node is the caller: when it fetches a snapshot, compares seals or asks a keeper. The first writes to the store, whose own panics must end the node.

**Random lies.** In `TestRandomLiesNeitherCrashNorHaltNorForkTheLog`, as many members as may be faulty hold their own keys and lie at random: several blocks and encodings, votes and majorities that only some are shown, extreme values and replays.
Honest nodes restart meanwhile, and the liars fall silent at awkward moments. It ran for nine minutes at 4 and at 7 with no crash, halt or fork: 6,378 blocks, of which 928 were the liars', and 205 restarts. After the last changes to voting it ran for half an hour at both sizes, on a crowded machine, again with none: 10,810 blocks, of which 1,516 were the liars', and 345 restarts.
On de4c28b, `go test ./internal/order -run TestRandomLies -lies 30m -timeout 45m -v` passed again, with the seed 1, on a crowded machine. At 4 there were 11,400 blocks, of which 1,547 were the liars', and 323 restarts. At 7 there were 9,943, of which 1,607 were the liars', and 393 restarts.

To see whether it can find anything, we took fixes out. Without that of ST-2, its first version met the crash within seconds at 7, though not in 100 s at 4. Without that of ST-3 it met nothing, until the liars learned to hide their precommits and
when to fall silent. It then met the halt at both sizes within two minutes.

**Lost power.** `TestPowerFailsAndDisksErrAtChosenWrites` ran for five minutes after these fixes: 36 losses of power at chosen writes, 17 of all four nodes at once, 30 errors of the disk and 26 snapshots, with 10,656 questions acknowledged.
No read lost a question or went backward, and all nodes ended alike. Twice a failed call on a directory of the store ended a node with Pebble's panic and not with a message. It restarted well ([ST-27](bugs/ST-27-panic-at-a-directory.md)).
After that fix, and the last changes to voting, it ran for three minutes on a crowded machine: 12 losses of power at chosen writes, 3 of all four, 6 errors of the disk and 11 snapshots, with 3,532 questions acknowledged. It passed, with no panic.

It runs only with `-power`. It counts writes across a real process's goroutines, so no seed can repeat a run, and it holds nodes to limits on the wall clock. A short form would have both faults.
The usual run has `TestALogGoesOnAfterEveryMachineLosesPowerAmidItsVotes` instead, which is of the log alone. A variant of that at 4, 7 and 13 validators cut the power over 200 times, sometimes amid the restart. The log always went on by itself, within 6 s.

**Backups and changes.** On the same code, `TestBackupsUnderLoadAreWhole` passed at 200 questions a second with 42 backups, and at 2,000 with 19. `TestRandomChangesUnderLoad` passed with its usual 4 rounds, and with 12 from seed 3.

**After an outage, by hand.** We followed [the guide](../docs/OPERATING.md#after-an-outage) with four processes. A reboot was staged by emptying the directory of witnesses. Every claim stayed final throughout.

| what we did | what happened |
|---|---|
| killed all, and started three | they were ready in 2 s |
| rebooted all, and started all | they were ready in 3 s |
| rebooted all, and started three | the status asked for `vouch`. They were ready a second after it |
| removed two validators' `data/` and `signed` | their status asked for `recover`, which named the last block and stopped |
| rebooted before its second run | it asked for a new folder. There it finished, and all were ready in 3 s |

**Starved of processors.** With the race detector and five times as much work as cores, `TestABacklogIsBoundedAndDrains` once ran out of time, and a twin in `TestTheNewerTwinTakesOverAndTheOlderStops` once signed a second prevote.
By reading, the log had stood still for over a second, so the twin took it for halted, and every other member answered its roll call. Its `signed` was a copy, which the guide forbids ([ST-7](bugs/ST-7-old-image.md)).
