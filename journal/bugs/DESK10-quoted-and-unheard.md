# DESK10: one address was both quoted and "not heard"

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** It showed where validators had heard different sites.

**Cause.** Passages and gaps can come from different seats.

**Fix.** Such an address is shown once, as a passage that not every validator could use.

**Test.** `TestTheDeskStatesNothingFalse`: "a quoted site is not called unheard".
