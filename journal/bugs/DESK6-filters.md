# DESK6: the boxes did not show the filter that applied

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** A filter that was changed before the page had loaded dropped another, and Back left an old date.

**Cause.** The boxes followed the page, and not the address.

**Fix.** They follow the address at once.

**Test.** `TestTheDeskStatesNothingFalse`: "the boxes show the filter that applies". Only its dropped filter failed before the fix: it did not show the old date after Back.
