# A stock CometBFT node, or our own around its state machine

**Problem.** The log had become 4,500 lines of our own gossip, storage and signing around CometBFT's state machine
([ordering](ordering.md)). It reached private fields by reflection, matched the text of log lines, and was stopped by a panic. An
independent review found four of its worst faults there. The choice had rested on one run of 40 nodes, with the stock node untuned.

**The rule, set beforehand.** Take the stock node if `peak` at 400 validators has a p99 of at most 22 s in one site and at most 40 s
across three continents, on at most 1.5 cores a validator.

## The trial

The commit "order: a trial of a whole stock CometBFT node, through its public API alone" has both in one program. They share the
protocol (which was still the first design), the courier, the pool and the timeouts that follow the network. All runs were on the
same 100 virtual machines of 8 cores, four validators to each, with seed 1901, once each. The machines were shared, their traffic went
through tunnels, and they differed in speed. The continents were 80, 150 and 200 ms apart.

| `peak`, 269,702 questions | wait p50 | **wait p99** | acknowledged, p99 | cores | memory |
|---|---|---|---|---|---|
| [ours, one site](../docs/reports/log-ours.json) | 9.3 s | **16.0 s** | 3.6 s | 0.89 | 1,517 MB |
| [stock, one site](../docs/reports/log-stock.json) | 11.4 s | **20.7 s** | 4.2 s | 1.09 | 1,555 MB |
| [ours, three continents](../docs/reports/log-ours-continents.json) | 16.2 s | **28.6 s** | 5.6 s | 0.67 | 1,544 MB |
| [stock, three continents](../docs/reports/log-stock-continents.json) | 18.9 s | **34.5 s** | 7.1 s | 0.98 | 1,556 MB |

None refused a question or broke a promise. **The stock node meets all three limits, so it replaced ours,** in "order: a stock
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

## What was built, beyond the trial

The trial could not change its members, prune or join. These parts came after it, and are not in the figures above.

| need | how | what else we considered |
|---|---|---|
| one port, no strangers, a name for each peer | CometBFT listens on loopback, and its connections go through our links (`tunnel.go`) | A second port in every validator's address, as in the trial. Anyone could then fill its few slots for handshakes, and a restarted node is refused for a minute as a duplicate. |
| limits, bans and evidence | its reactors are wrapped, through `node.CustomReactors` (`reactors.go`, `guard.go`) | Its own evidence goes into blocks, where a node that has just joined cannot check it. |
| a full or damaged disk, backups, joining in one write | its stores are sections of one Pebble store, through its `DBProvider` | Its Pebble needs a build tag, and is an older version than ours. |
| no empty blocks when idle | after two empty blocks, a proposer waits up to a second for an entry | With no mempool, CometBFT cannot wait by itself. |
| shuffled proposers | we save the first state ourselves, and from then on repeat CometBFT's arithmetic | |

No private field is reached, and no log text is matched. Two things lean on more than CometBFT documents: the state machine is taken
from what `ConfigureRPC` returns, so that the application can read the round, and the timeouts in its settings are changed between steps.
We also turn on its `adaptive_sync`, which it calls experimental, so that consensus runs while blocks are fetched.

**What got worse.** The newcomers of one epoch propose in a row, in the order of their keys, where ours slotted them in. Blocks are fetched
more slowly, since block sync takes in one every 50 ms. Its write-ahead log takes up to 1 GB. And the package is no shorter: it went from 4,200 lines
to 4,900, since more came for the tunnels, the guard, bans, evidence, the mark and recovery than went with the gossip and stores.

Tests of our own gossip and of how we stopped consensus went with that code. The tests of power loss drop unsynced writes from the store,
but no longer from the write-ahead log, which CometBFT keeps in plain files.
