# Noticing two histories

**The problem.** In an independent review, five nodes of seven came back on old disks and made a second history. 226 questions had two sealed
results, and nothing said so. Preventing that is the log's business. But machines that are put back whole cannot know it, and a stolen key is
beyond any rule, so somebody has to notice.

**Two seals for one height are not enough.** Only some heights are sealed, and two histories need not seal the same ones. So a fork is any two
true proofs that cannot be of one history: two roots for a height, two results for a question or for a place among the results, or a link
that passes over a sealed height. Each root covers a link to the one before, so a node that is ahead can always answer a seal from another
history with a proof that contradicts it. The evidence needs no trust in whoever brings it, and `POST /v1/forks` takes it from anyone.

**Our wrong guesses.** At first each node only showed its newest seal to one peer every five seconds. That passed a test with forged seals.
A test with two real histories then failed twice over:

- The three nodes of the new history banned the fourth for sending junk, which was a decided block that did not follow theirs. No seal got through.
  A block with a true commit is no longer junk.
- In one run of four, CometBFT stopped the fourth node first, when it saw over two thirds vote for a block that did not fit. That node had been the
  one that was ahead. Seals are now exchanged both ways, with several peers at a start, and once more before any failure is believed.

The short calls also pushed out a snapshot's long one, because a peer may have only two links and closed ones were counted. The measurement of
[a million results](snapshots.md#a-million-results) showed that.

**Halting is not exiting.** A supervisor would restart a node that exited, and an operator would see only that it flaps. So a halted node stays up and
serves its reason. The evidence is kept outside `data/`, so that wiping the node does not silence it. Since it stays true for ever, operators
need a way past it once they have chosen a history, which is `excuse_forks_through`.

**Left.** The SDKs remember about five thousand results, so a client notices only a fork that it sees both sides of within that.
