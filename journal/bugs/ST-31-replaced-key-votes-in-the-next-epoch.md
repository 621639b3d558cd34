# ST-31: a replaced key's vote for an emergency order counted in the next epoch

**How it showed.** An independent review had a stolen key vote to suspend an application, in the last block before the change that replaced it. Two more validators of four then carried the order, which takes three.

**Cause.** Since the fix for [X5](X5-backdated.md), a request waits a block. A new epoch voids the votes so far, but this one was still waiting. It has no signature but its batch's, so it was taken for the new key's.

**Fix.** When an epoch begins, the waiting requests that a replaced key carried are dropped (`replica/lobby.go`), as those of a validator that has left already were. None had been acknowledged.

**Test.** `TestAStolenKeysVoteDoesNotWaitItsWayIntoTheNextEpoch`, in `internal/node/replica`, fails without the fix.

**Cost.** A client whose request such a validator carried in that block sends it again, as it would have a block later.
