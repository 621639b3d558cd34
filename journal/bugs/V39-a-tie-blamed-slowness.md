# V39: a site that was down was reported as "too slow"

**Found by** an independent tester, on real nodes.

**How it showed.** With four validators and a site at 503 throughout, 15 of 36 questions ended because "the models or the sources were too slow". That breaks promise 8, a true reason. The status and the payment were right. Five validators had none.

**Cause.** The last try calls every seat afresh. Going through the retries of a dead site takes long enough for a seat to say that it is slow, before it says that it has no pages. Once just half have stopped, the rest cannot make a count,
and are not waited for. The reason is the commonest trouble, and a tie went to slowness.

**Fix.** A slow seat has yet to find out what is wrong. So another trouble wins a tie with slowness, if more seats have it than could be lying. Liars alone gain no say over the reason.
At first a seated liar could count twice towards that, if a hearing had fewer seats than there are validators. Now only seats count.

**Test.** `TestSeatsThatFoundTheSourcesDownWinATieWithSlowOnes`, in `internal/hall`, and `TestLiarsWhoAreCountedTwiceWinNoTie`.

**Cost.** A hearing is parked for the same trouble. So on such a tie an appeal now counts as waiting for pages, as it would with one more seat.
