# KNOWN70: a holder's key could not be replaced, even after a leak

**Found by** a review of the limits.

**Cause.** A policy's parties never change, so that a payer cannot shut its claimant out. A leaked key could therefore read the policy, and use its appeals, for good.

**Fix.** A move may name a new key, and nothing else. The payer proposes it, and the old key and every asker consent. Those could already replace the terms of earlier losses, so nobody gains a power.
The key is shown beside the proposed move and not in it, so a program that sends back what was proposed gives nothing away.

The API had leant on parties that never change, in four ways. A key saw what it had asked, and got the question in reply to a repeat. A node that was behind trusted both its "yes" and its "no".

**Tests.** `TestAPayerAndItsHolderTogetherReplaceALeakedKey` and `TestNobodyTakesAHoldersRightsAlone`.

**Cost.** Each read by a holder waits for a word from the node's peers.

**Limits.** A lost key sends nothing, and nor does a holder whom its payer wants rid of, so no rule can replace the one and protect the other. A payer that has stolen the key sends the bytes that the holder would.
