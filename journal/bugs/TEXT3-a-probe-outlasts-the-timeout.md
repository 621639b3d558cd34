# TEXT3: a slow model server cannot read a long page

A tester of the reader's fixes found it. A good reply was thrown away at every call.

**Cause.** The fix of READ12 made probes five times as long as their prompts, and a probe's error became the call's.

**Fix.** After a probe fails, the page is counted in pieces. The next probe goes only halfway to the length that failed.

**Test.** `TestAProbeThatFailsNeitherVouchesForAPromptNorLosesItsReply`.

**Cost, and what is left.** That length rises by a hundredth at each call, since a probe may fail by chance. So one still times out now and then.
