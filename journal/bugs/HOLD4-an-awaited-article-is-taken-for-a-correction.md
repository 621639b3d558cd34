# HOLD4: an unrelated article that was down for 10 s was taken for a correction

A tester of appeals had a listed article give 503, and then load or go. A true claim ended undetermined.

**Cause.** The fix that has seats name the articles that they wait for. Those were then kept just like articles that had been read.

**Fix.** Such an article has not spoken (see [HOLD3](HOLD3-a-sidebar-that-changes-voids-for-good.md)), and so opposes nothing. Once it is unlisted and missing, it is waited for through a patience, and is then silence.
So is a correction that its site removes before any seat has read it.

**Test.** `TestAnArticleThatWasOnlyAwaitedIsNoCorrection`.
