# KNOWN70: a holder's key cannot be replaced, even after a leak

**Found by** a review of the limits. It is open, and no fix has been tried.

**Cause.** A policy's parties never change, so that a payer cannot shut its claimant out. A leaked key can therefore read the policy, and use its appeals, for good.

**A cure** would be a move that names another holder, with the old one's consent. A thief could not use that without the payer.

**Test.** `TestAPayerAndItsHolderTogetherReplaceALeakedKey`, which is expected to fail.
