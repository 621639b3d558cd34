# Snapshots: joining a pruned log without trusting a peer

**Problem.** The log grows by 800 bytes a question at best, so it has to be pruned. A node with an old or empty disk then
cannot replay it, and a third of the peers that it could ask instead may lie. It needs more than the hall: the hall looks
up every new question among the ended ones, so one missing result would make it diverge, and clients are promised every
old result with its proof.

**Pruning.** After saving a checkpoint, a node drops the blocks that are more than `keep_log` (an hour) older than it, with
one range deletion. A checkpoint is saved only once the network has sealed its digest, so a node that has gone wrong, or
whose seals have stopped, prunes nothing.

**What is checked** (`internal/node/snapshot`):

| part | against |
|---|---|
| each sealed height: leaves and seal | the network's key; the first leaf must link to the root before |
| its results | their leaves; the second leaf counts them, so none can pass for a receipt and be left out |
| their vote records | the digest in each result |
| the checkpoint | a sealed digest of its height, size and SHA-256, checked before any content is read |
| the log's block at that height | its commit, by two thirds of the validators |

**History goes forward, and pays a pairing for each height.** Walking the links backward from the checkpoint would be
only hashing, but each seal has to be checked anyway before it is served in a proof. Going forward, the store always
holds a true prefix, written just as the log would have written it. So a transfer has no state of its own: after a crash
or a bad donor it goes on from the last sealed height. The node keeps running meanwhile, and a false "pruned" from a peer
interrupts nothing. Installing is two atomic writes, the checkpoint and then the log's anchor; between them the log is
stranded as before. The node then starts afresh, and waits for its nonce like any other.

**A liar costs one turn.** Donors are asked in a random order, for 10 s each, and what they delivered is kept. We did not
use a timeout for each frame: true history, trickled more slowly than it grows, would pass it for ever. Turns double once
more donors have run out of time than could all be liars. A donor shares 32 MB/s among all askers; a limit on their
number would let liars take every place.

**Vote records** expire at each operator's `keep_records`, so an honest donor may lack them and a liar may pretend to. The
asker does without a height's records only when over a third of the validators have said that they lack them.

**Tests.** Ten kinds of lie are told at each frame in turn, the power fails after each frame, and there is a fuzz target.
`node` rolls back, wipes and removes the store of real processes under load, with a liar first in line, and kills one amid
the transfer and as it installs; the log then needs the votes of all three. `faults.yaml` ran once at 10 validators, in a
build whose defaults were changed to keep 1 s of log and take a checkpoint every 3 s: 38 snapshots were installed, with no
violation and a p99 of 32 s. With so little slack a snapshot was often pruned past before it could be used, and a node
that merely lagged was stranded; keep `keep_log` well above the time that a snapshot takes.

**When seals stop** and the log goes on, unsealed heights used to pile up without bound. Past 256 of them, every replica
now drops all requests but new appeals, which could otherwise miss their windows. Nothing could be acknowledged anyway.
Only the questions already open can then add heights.

**Not done.** By the 1.5 ms that a seal takes to check, a day of ten blocks a second
costs 22 minutes on one core, and at 32 MB/s ten million vote records of 2.4 kB take 14; neither donors nor cores are used
side by side. If every node loses its store, the results below the log's base are gone.

## A million results

`go test ./e2e -run Rejoin -rejoin 1000000 -timeout 1h -v` has four real validators settle a million claims, at 2,000 a second, and
then wipes one. On one shared machine of 32 cores, over loopback, it was voting again **53 s** after its start, with a store of 623 MB and some
4,400 heights. It took 2 s to find itself stranded, 48 s to fetch the history and the checkpoint, and 4 s to catch up from there. That was before hearings replaced ballots. Each
record had only four validators' votes, and a million results that came slowly would have many more seals to check.
