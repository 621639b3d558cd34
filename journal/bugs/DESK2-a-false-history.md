# DESK2: a moved policy showed its new terms as if they had always applied

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** The move and the earlier payouts were missing, in `contract history` too.

**Cause.** A move rewrites each revision's params, and the API gave only those.

**Fix.** The API also gives them as they were made, and says which version each edition follows.

**Test.** `TestTheDeskStatesNothingFalse`: "history shows a move and past terms".
