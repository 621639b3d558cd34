# U4: a ruling that was appealed in its own block did not verify

**Found by** an independent tester of retries and rulings together with moves.

**How it showed.** `verify` rejected a true record: "appeal 1 was filed while its side had no window".

**Cause.** It took every answer to come after its block's requests. A ruling is one of them.

**Fix.** `Verify` replays a ruling before the appeals of its block.

**Tests.** `TestARulingThatIsAppealedInItsOwnBlockVerifies`, and `FuzzFollowUpsPayEachLossOnce`, which found it.
