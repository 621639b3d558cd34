# ST-73: one lost pack keeps every empty disk from joining

**Open.** **Found by** [an outside check](../outside-checks.md).

**How it shows.** All validators share one archive, which loses a pack that they have dropped. A node with an empty disk, new or wiped, then asks its peers for ever. No answer is wrong, and the others go on.

**Cause.** A node may vote only once it has every ended question's id, and a tag of its request. It makes those from the packs, or from a peer's results, which are in the same packs.
Each peer has an index of them all, so this is no limit. But its tags are under its own secret, and no seal covers them.

**What would mend it.** Peers could give their index for the heights that no pack has, with their secret. The checkpoint's sum proves the ids. The tags would be on the donor's word, and a false one makes the node disagree with the others, and stop.
And a donor that gives out its secret lets an asker search for a request that does the same to it. Nothing was built.

**The way out.** Put the pack back, or restore a backup that is newer than it. Failing both, give the node a copy of `data/` from a stopped validator whose operator you trust. That was tried once, and the node voted.

**Test.** `TestAWipedNodeRejoinsThoughTheOnlyArchiveHasLostAPack`, in `internal/node`, is long, and expected to fail.
