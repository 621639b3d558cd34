# DESK5: the desk miscounted appeals, and offered what would be refused

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** A holder saw 4 appeals of 2, and a stranger saw Appeal.

**Cause.** It went by the token's scopes and the side's window alone.

**Fix.** It also reads the policy's parties, and takes the reader's share of the appeals from the record. The API gives neither rights nor that share, so `rights.js` works them out. The queue lists only windows of the reader's side.

**Test.** `TestTheDeskStatesNothingFalse`: "each party is offered its own rights".
