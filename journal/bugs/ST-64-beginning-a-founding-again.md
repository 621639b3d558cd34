# ST-64: founders could not begin again with their cards once a founding had ended

**Found by** an independent tester of the operator's tools.

**How it showed.** `found join` shows that a founder was left out when the founding ends, and the guide says to begin again without its card. All rounds of the second founding passed.
Then every founder got "already holds a validator's keys", and kept the first network.

**Cause.** The last step refused any directory that had a network's keys.

**Fix.** A founding under another charter replaces the network of a directory whose node has never run: it has no data, and the mark that `init` made (`founding/join.go`).
The first folder can give that network's share again. Any other directory is refused before the first round, and is told to make a new card.
The same charter never replaces a network, or rewritten minutes could.

**Tests.** `TestFoundersBeginAgainWithTheirCardsUnlessANodeHasRun` and `TestTheSameCharterDoesNotReplaceANetwork`, in `internal/founding`.

**Cost.** Until the node first starts, `found join` in the first folder puts the first network back.
