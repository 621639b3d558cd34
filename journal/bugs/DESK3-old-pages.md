# DESK3: pages showed old figures with no warning

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** Policies, Search and a list with the focus stayed as they were after their node had stopped.

**Cause.** They never polled.

**Fix.** The first two poll. A list that holds still for 10 s says so.

**Test.** `TestTheDeskStatesNothingFalse`: "every page says when it is out of date".
