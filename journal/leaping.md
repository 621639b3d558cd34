# Voting before the history has come

**The problem.** A node with an empty disk copied and checked every result before it voted. That took 27 s with 240,000 results and 276 s with 2.7 million, so one day of the peak would have cost five hours.
Our first archive let it read only the ids from the packs. That took 100 to 118 s with 30 million results, and one lost pack then kept every empty disk out ([ST-73](bugs/ST-73-a-lost-pack-blocks-every-rejoin.md)).

## What the hall needs of the past

It read three things from the store. Each had to become part of what a checkpoint seals, or be done without.

| it needed | now |
|---|---|
| whether an id has ended, and in which block | The index gives the seq. A seq up to the hall's own count has ended, so no height is needed, and no frame is read. The cache of recent locations is deleted. |
| each owner's last seq, for the chain in its results | The replica keeps these in a map, which is in the checkpoint. That also saves a lookup in the database for each owner in each block. |
| which request asked an id, to tell a repeat from a reused key | A tag in the index, as below. |

## The tag

A result may keep 40 bytes of disk, and the id and the seq take 22. These options were weighed by arithmetic, and only the last two were built.

| option | why not |
|---|---|
| the request's whole digest | An id would take 56 bytes. |
| no receipt for the repeat of an old request | The SDKs that are in use demand one. |
| a plain hash of 94 bits | An asker could search for two requests that share one, in 2^47 hashes, and get a sealed receipt for the second. |
| a MAC of 46 bits under each node's own secret | This was the first archive's. No seal can cover it, so no peer can give it, which was ST-73. |
| **64 bits, salted with 30 bits of the result's leaf** | Chosen. The leaf covers the votes, so an asker cannot know the salt before it asks. A search before then costs 2^32 for each of 2^30 salts, and one afterward 2^64. |

Every node compares tags, even while it has the whole digest. So a collision could give a false receipt, but could not make nodes disagree.
The sum also counts the ids. An entry that came 65,536 times adds nothing to a lattice hash, and a peer could otherwise slip one in.

**It costs the peak a little.** An entry grew from 24 bytes to 34, so pages were filled to 98% where they had been at 89%, and a lookup now reads two at once.
A lookup of a new id among a million took 1.5 to 1.9 µs before, and takes 1.8 to 2.4 µs now, in four turns on a busy machine. With pages at 95% it took 1.6 to 2.6 µs. Each result also takes two more short hashes.

## The leap

**The whole index comes from one peer, and is sorted again.** To take the peer's tables as they are would be quicker, but their order follows from its secret, and whoever knows that can crowd one page.
An old disk gets the whole index too. To send only the newer ids would save bytes, but both sides would still read all of theirs.

**The donor chooses.** It has the asker leap if that saves two seconds, or if the history that it lacks is in the donor's archive. Otherwise the history comes first, as before. Both ways are checked against seals, so a liar gains nothing by choosing badly.

**One cursor knows the hole.** It fails at any step that would pass over a range in which keys may be missing. So no reader had to change, and none can forget the hole. A contract's ranks say nothing of when its results ended, so every list by contract gets 503 until the hole is filled.

**The hall is not stopped for a leap.** The first archive had to stop it, with a lock around every block. Now the hall reads nothing that a hole lacks, so a false alarm still interrupts nothing.

**The hole is filled upward.** Downward, each root would vouch for the one before, and the newest results would come first. But packs, the index of sums and the rules for votes that peers have dropped all go upward.
A seal alone does not show that a height is of the history that stands, so the node refuses one that a recovery gave up. It also refuses to leap to an index that lacks its own last result.

**Adopted packs are read in full.** Reading only their keys would make a node ready several times sooner. But operators take "ready" as leave to replace the next disk, which may hold the last sound copy of a damaged pack.

**`caught_up` stays false in the status until the hole is filled,** though the node votes. Scripts that replace disks in turn already wait for that, or for `/readyz`. The metric of that name still says whether it takes duties.

## Measured

`BenchmarkYearsInAnArchive` has four real validators on four busy cores, with one folder for their archive and 200 claims a second. A validator counts as voting once the log moves with another one paused.
With a million results, a wiped validator voted after 5.4 to 6.1 s, in six tries.

The node's tests of snapshots, recoveries, events and damage, 46 in all, were also run once with every donor made to leap. All passed.

## Left

- A rejoin still takes time in proportion to the ids. A donor sends 32 MB a second, which is a million ids, so two minutes are enough for about a hundred million. That is 14 hours of the peak. Beyond that, restoring a recent backup is quicker, since a donor then sends only the results since.
- If a pack is lost for good, a wiped node votes, but never becomes ready.
- If every disk that is left has a hole, none is a donor.
