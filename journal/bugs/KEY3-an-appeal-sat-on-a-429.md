# KEY3: with a node paused, an SDK sat on an appeal's 429 while the window closed

**Found by** a tester of the fix for [CI4](CI4-busy-nodes-spoke-for-a-slow-one.md), which caused it. Of 20 appeals, 11 missed a window of 15 s.

**Cause.** A call waited up to 20 s for a silent node before it returned a 429, even while a window ran.

**Fix.** An appeal returns its 429 at once, in all three SDKs. It is safe to send again.

**Test.** `TestAnAppealThatMeetsBusyNodesWaitsForNoSilentOne`, and its twins in TypeScript and Python.

**Cost.** An appeal can still be told "busy" though a slow node takes it.
