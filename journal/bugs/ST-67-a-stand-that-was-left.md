# ST-67: rebooted nodes waited for ever in a round that two of them had left

**Found by** the project's own tests. `TestALieInARollCallDoesNotOutlastItsLiar` failed in CI, and then once in about 200 runs.

**How it showed.** Six validators of seven had rebooted, and the seventh answered roll calls but did not vote. Four stood in round 2 and two in round 3, and no block came.

**Cause.** The two had finished their first roll call a round later, so they might not vote in round 2, and left it. The four kept the stands that those had given before, and never asked again. They were too few for a majority, and the two were too few to be followed on their word.

**Fix.** A node asks a member again when that one makes a roll call from a later round. The new stand then has it leave its own round, by the rule that was there already.

**Test.** `TestRebootedNodesFollowTwoThatMustSkipTheirRound` stages it, and hung in six runs of six without the fix. The test that failed is unchanged.

An independent tester showed in a test that the stall came back if a short partition lost that one question. The old stand is now forgotten too, so the roll call asks until it is answered: `TestAStandThatWasLeftCountsNoLonger`.

**Cost.** One more question to a member for each round from which it makes a roll call. No format has changed.
