# CLUE7: a node that was cut off served a policy that had become private

**Found.** A tester of known leads reproduced it. Twenty seconds after the change, a stranger still got the claim, its record and its export from that node.

**Cause.** A sealed result was served with no word from other nodes, unless the reader had a key. Even then, the reader's right was looked up before the node had caught up.

**Fix.** A node first hears from a third of the validators, as it does for a revoked key, and then looks the right up. That covers results, the history, events and the overview.

**Cost.** A stranger's read takes a round trip among the validators, and gets 503 from a node that is cut off.

**Test.** `TestANodeThatIsBehindShowsNothingOfAPolicyThatHasBecomePrivate` in `internal/api`.
