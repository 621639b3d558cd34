# ST-73: one lost pack kept every empty disk from joining

**How it showed.** All validators shared one archive, which lost a pack that they had dropped. A node with an empty disk, new or wiped, then asked its peers for ever. No answer was wrong, and the others went on.

**Cause.** A node may vote only once it has every ended question's id, and a tag of its request. It made those from the packs, or from a peer's results, which were in the same packs.
Each peer had an index of them all. But its tags were under its own secret, and no seal covered them.

**Fix.** Every node now has the same tags, and each checkpoint seals their sum. So a peer gives its index, and the node votes before it has any old result ([leaping](../leaping.md)).

**Test.** `TestAWipedNodeRejoinsThoughTheOnlyArchiveHasLostAPack`, in `internal/node`.
