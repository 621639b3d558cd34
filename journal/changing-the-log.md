# Changing who votes in the log

**Problem.** `order` stored no consensus state, because the validators never changed. Now they must, and a node that is new,
wiped or far behind has to find out who they are from peers that may lie, after the blocks that said so have been pruned.

## Choices

**The log checks the document itself**, through a callback, since the hall runs behind consensus. Validators vote against a block
unless its change is the valid next one, so a change in a decided block *is* the winner. Decided at H, it begins at H+2, which
is CometBFT's offset. A node also votes against rules that it does not know, so an upgrade cannot begin before two thirds run it.

**A handover proves which try won.** Operators may sign several documents for one epoch, and signatures name no height. So the
chain is made of handovers: the signed header of block H, and a Merkle proof of the document in it. Each adds 1.9 kB to its
document at 16 validators, and about 100 bytes more for each further one.

| option | why not |
|---|---|
| pass on the documents alone | a liar shows the loser, and the node is stuck with a set that never voted |
| take the chain from the sealed checkpoint | a newcomer must know whom to ask before it has one, and old shares can forge a seal |
| keep all of block H | up to 4 MB of other people's requests, served to strangers |
| CometBFT's list of validator updates | it gives newcomers priorities of its own, which undoes the shuffle and the couriers' knowledge of who is next |

We overwrite the next set as CometBFT saves its state instead (`stateStore.Save`), which an upgrade must check along with `comet_seam.go`.
The shuffle keeps its seed: a seed taken from the document or the block could be ground by whoever made that. Newcomers slot in by number.

**Each header carries a digest of the chain**, as its app hash. Otherwise an anchor would pass on a node that had missed an epoch
with the same keys, and that node would never hear of the new settings.

**One way to grow.** A handover is checked and synced to disk alike whether it came from consensus or from a stranger, and before
its block. A crash in between leaves a chain that is ahead of the blocks, which is a newcomer's usual state and needs no recovery.

**Anyone may ask for the chain.** A newcomer is in no set that it knows, and a node that slept through its removal is in none that
its peers know. A node with no seat, or no block for 1.5 s, asks one address every half second: the latest members that it knows, those in
its own files, and `contacts` from its settings. Strangers get handovers and the newest header, and share 64 links and 8 MB/s.

**Leavers stay for one block of the new set.** Stopping at the boundary could halt the log for good, since a leaver may hold the only
copy of the last precommit. It stops once it has seen a header that the new set signed, and peers drop its key at that same block.

**Newcomers and the restart rule.** A newcomer signs only above its nonce, like anyone. But if it is needed for a quorum at once, no
block can hold that nonce, and an empty disk gets no exception. So it has the founders' mark, for the first height of its key, and [since the review](membership.md#an-independent-review) for a later halt too.
The exception's roll call counts the set of that height, by key, and is never made at a height that a known handover shows to be past.

**A restart at an epoch that a node cannot follow** sometimes panicked, where it should have said to upgrade. The suite found it, in one
run of three. Consensus replays its open height on the caller's goroutine, and there nothing recovered the panic by which we refuse a block.
That test meets the case only by chance. Another now meets it every time, with a lone validator, whose own votes decide the block again.

## What the past can forge

Over two thirds of the keys of *any* past epoch can sign another history from that epoch on, with other members, and nothing inside it
gives it away. We do not solve that, and only narrow whom it can fool:

- A node that knows the next epoch refuses it. Its log keeps handovers for good, and `epochs.json` outlasts a wiped data directory.
  If it is shown a forged one that is well signed, it stops and says so. A newcomer is held to the documents that its operator was given.
- A node that was away for a whole epoch, and knows none later, can be led off by whoever it asks first. It would then sign on the false
  history, and counts toward the faulty third.
- Seals are weaker: a *majority* of a past epoch's shares can forge a checkpoint and its results. A current member must serve it, and the
  anchor must still be true. The node that takes it diverges from the rest.

So those who leave must destroy their keys as well as their shares.

## Measured

Sixteen validators in one process, adding two and removing one under a light load, three runs. The document was decided 0.12 to 0.13 s
after it was handed in, and both newcomers voted within 0.74 to 0.93 s. Blocks came every 114 to 141 ms, but for one of 0.31 s in two of the
runs, probably a newcomer's turn before it had caught up. No change has been run at 400, where each node checks about 530 signatures
twice, and a commit once more, on consensus's goroutine.

Without changes (`-bench 'Latency/^7$' -benchtime 5x`, before and after side by side, five pairs), the medians were 0.061 cores a node
both times, and 150,000 allocations a second. Three earlier pairs, run one after the other on a busy machine, had made the new code look 5 to 16% dearer.
