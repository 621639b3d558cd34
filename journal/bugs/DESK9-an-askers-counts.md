# DESK9: an asker saw false counts

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** It saw "Under appeal 0" beside a claim under appeal, and no policies.

**Cause.** Only one queue took in the policies that name the reader.

**Fix.** All do. The list of policies says that it has those which you pay, and offers the rest.

**Test.** `TestTheDeskStatesNothingFalse`: "an asker sees true counts".
