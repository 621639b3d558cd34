# ST-31: a replaced key's vote for an emergency order counted in the next epoch

**Found by** an independent review.

**How it showed.** An independent review had a stolen key vote to suspend an application, in the last block before the change that replaced it. Two more validators of four then carried the order, which takes three.

**Cause.** Since the fix for [X5](X5-backdated.md), a request waits a block. A new epoch voids the votes so far, but this one was still waiting. It has no signature but its batch's, so it was taken for the new key's.

**Fix.** When an epoch begins, the waiting requests that a replaced key carried are dropped (`replica/lobby.go`), as those of a validator that has left already were. None had been acknowledged.

**Test.** `TestAStolenKeysVoteDoesNotWaitItsWayIntoTheNextEpoch`, in `internal/node/replica`, fails without the fix.

**Cost.** A client whose request such a validator carried in that block sends it again, as it would have a block later.

A second review found no request that this loses. A dropped one gets neither a receipt nor a refusal, and is taken when it is sent again. What else waits is judged by the new epoch's keys, and by the next block's date.
So a proposer can make a signature run out in the lobby, as it could by leaving the request out, but cannot have one taken after its time. `TestWhatWaitsAtABoundaryIsJudgedAsIfItCameAfter` holds these.
