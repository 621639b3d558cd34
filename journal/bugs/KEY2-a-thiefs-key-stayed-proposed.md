# KEY2: a proposed key for a holder could not be withdrawn (also DEBT2)

**Found by** a tester of keys. A payer proposed a thief's key, and then the present one. The thief could still consent to the first.

**Cause.** A move to the present key returned early, and left the proposal.

**Fix.** It clears the proposal, as any other move does.

**Test.** `TestProposingThePresentKeyWithdrawsAnother`.
