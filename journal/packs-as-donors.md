# A pack can stand in for a peer

**Decision.** A node reads any pack in its archive through the code with which it reads history from a peer. So a pack is trusted by the network's seals, and not by who made it.

## The problem

A node could use a pack in only one way: it left the pack in the archive, and took it for its own history. That needs trust in every byte, since the pack's index is not sealed. So the node wanted its own signature on the pack, or those of over a third of the validators.
A validator with new keys had neither, and lost its votes ([VAULT1](bugs/VAULT1-new-keys-lost-the-archived-votes.md)). And a node that did trust a pack kept no copy, however young that was ([VAULT8](bugs/VAULT8-a-node-dropped-its-copy-before-keep.md)).

## The options

Only the last was built, so there are no timings to compare.

| option | outcome |
|---|---|
| Trust the signatures of the validator's earlier keys. | Refused. Keys are replaced because they may be stolen, and the thief could sign a false pack. It would not help a newcomer with a copy of one operator's archive. |
| Get young history from the peers, and adopt only old packs. | It is one line. But a node could then not rejoin if only the archive had that history, which it could before. |
| Write a checker for packs. | It would repeat the checks of a snapshot's history, and the two would drift apart. |
| **Open the pack as a store in memory, and have a donor serve that to the asker.** | Chosen. The asker already checks each height, result, vote record and notice against the seals. |

A signature now also serves to find a pack, and any key that was ever a validator's will do for that.

## What it costs

Each height that is copied takes one check of a seal, as it does from a peer, and a pack is read at most at a donor's 32 MB a second.
A pack that one liar has signed is hostile input, which packs were not before. So the sizes that it states are bounded, and a panic while it is read only ends that pack's turn.

## What we had missed

A node gave up on missing votes up to its newest sealed height, even while it had a hole below that height. Heights that arrived later were then never asked about. It now gives up only below the hole.
