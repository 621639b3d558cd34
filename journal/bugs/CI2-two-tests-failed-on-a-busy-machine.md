# CI2: two tests failed by chance on a busy machine

**Found by** CI, beside other load.

**How it showed.** `TestWhatANodeSeconds` saw an entry seconded too soon. `TestANodeRebuildsWhateverIsDamaged` ran out of its four minutes in its eighth fault of eleven, with the node working as it should.

**Cause.** In the first, the node's own prevote fell in the middle of the test's plea. The second waits for 36 checkpoints, and shared the cores with some sixty clusters.

**Fix.** The first waits for that prevote. The second has a turn of its own in `scripts/check`, and is unchanged. The other clusters run twenty at a time in each package, on 32 cores.

**Test.** Themselves.

**Cost.** CI takes about three minutes longer.

**What was undone.** Splitting the second in two doubled its time, which a review called a loosening.

**A third test.** `TestQuestionsInLongWindowsOutlastKillingWipingAndDamage` ran out of time too, with 76 s in one scrub of a tiny store. A scrub counts waiting for a core as work, and after its first second it rests a hundred times as long. It now has ten seconds at full speed. The test is unchanged.
