# X15: a reading that a pause spoiled used up the second

**Found by** [an outside check](../outside-checks.md).

**How it showed.** Two [outside checks](../outside-checks.md) left 19 clear claims undetermined after two readings, among seven validators of whom two lied. The first took 5 to 38 s, and the second was prompt and divided. No row forbids that, since the story had changed.

**Cause.** A divided count had a second reading, and more only if its seats agreed on the award or [that very reading was drawn out](H37-a-pause-uses-up-the-readings.md). So after a fault it had one fair reading, where it would have had two.

**Fix.** That of [V17](V17-starved-validators-read-far-apart.md): while the answers show that the pages keep moving, a count may use every round.

**Test.** `TestAReadingThatAPauseSpoiledDoesNotUseUpTheSecond`, in `internal/hall`.

**Cost.** None beyond that fix's.
