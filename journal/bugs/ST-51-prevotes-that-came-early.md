# ST-51: a restarted log stood still if all its prevotes came early

**Found by** CI, once, on a very busy machine. The bug is older than demands and the courier's reach.

**How it showed.** In `TestAFewOldSignStatesDoNotReviveAnOldLog`, seven nodes stood at one height for 90 s, and none was barred. Of the five that could vote, two had precommitted and three stayed at the prevote.

**Cause.** CometBFT counts a round's prevotes only as one arrives, and only once it has reached that step itself. Its own prevote normally sees to that.
But a node that prevoted in an earlier run casts that vote again at once, so it can hold all the prevotes before the step begins. Its own is then no news, and if nobody else can vote, nothing makes it count.
The failed run kept no votes, so this was inferred from its steps and then staged.

**Fix.** A node that has signed at the height of a halt, and stands at the prevote with prevotes of two thirds, has consensus time out of the wait for more (`countEarlyPrevotes` in `order/comet_seam.go`). Consensus would have set that very timeout, had one of them come later.

**Test.** `TestPrevotesThatAllComeEarlyDoNotHaltTheLog`, in `internal/order`. Without the fix its three nodes stay at the prevote until it gives up.

**Cost.** Such a restart waits a little over a second for the log to count as halted. No format or message changes.

An independent tester then showed it on real nodes: without the fix the log stood still in 5 runs of 5, and with it went on in 34 of 34. In 396 restarts of whole networks there was no halt and no double signature.
