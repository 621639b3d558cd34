# DESK7: an edited appeal was filed twice

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** After a lost reply, it used up both appeals.

**Cause.** An edit chose a new key.

**Fix.** The key follows from the claim, and from how many appeals the page showed.

**Test.** `TestTheDeskStatesNothingFalse`: "an edited appeal is not filed twice".
