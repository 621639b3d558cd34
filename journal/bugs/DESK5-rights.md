# DESK5: the desk miscounted appeals, and offered what would be refused

**Found by** a tester of the claims desk, in Chromium.

**How it showed.** A holder saw 4 appeals of 2, and a stranger saw Appeal.

**Cause.** It went by the token's scopes and the side's window alone.

**Fix.** The desk shows what `/v1/contracts/{id}/rights` says, which asks the rules that take or refuse the request. A first fix worked that out in JavaScript, which was a second copy of those rules. The queue lists only windows of the reader's side.

**Test.** `TestTheDeskStatesNothingFalse`: "each party is offered its own rights".

**Cost.** One more read each time that a claim or a policy is drawn.
