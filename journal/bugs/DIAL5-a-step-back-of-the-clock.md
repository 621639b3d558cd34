# DIAL5: one step back of a clock stopped its validator for the size of the step

**Found by** a tester of the operator's tools, with one of four validators down. About one step in ten halted the log.

**Cause.** CometBFT sets the timer that starts a height from two readings of the wall clock. A step back between them makes the wait as long as the step. Another's proposal ends the wait, but in the node's own turn none comes, and the other two cannot leave the round without it.

**Fix.** `beginOverdueRounds` goes by the monotonic clock. If a first round has not begun a quarter of a second after the pace and the idle interval are over, it hands consensus the two timeouts that its own timer owes. CometBFT is unchanged. It drops a timeout for a step that it has passed, and no timeout bears on safety.

**Test.** `TestSeamAHeightBeginsThoughTheClockStepsBack`.

**Wrong guess.** The test first made the step at any height, and passed without the fix. That showed that only the node's own turn matters.

**Cost.** Such a step still delays one block by up to about 1.6 s.
