# DESK1: a loss from before a move was denied

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** The claim was judged by the newest edition.

**Cause.** The form could not name one.

**Fix.** It asks when the incident began, and shows that edition's fields. A claim links to the questions in which the network asked it again.

**Test.** `TestTheDeskStatesNothingFalse`: "a loss from before a move is paid".
