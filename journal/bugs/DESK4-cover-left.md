# DESK4: the cover that was left was wrong

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** A cancelled policy showed 15,000.

**Cause.** The desk and `contract show` gave the template's own state.

**Fix.** Both give the API's `cover_left`.

**Test.** `TestTheDeskStatesNothingFalse`: "a cancelled policy has no cover left".
