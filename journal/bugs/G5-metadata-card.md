# G5: a claimant wrote "Paid 250,000" on the payer's page

**Found by** an independent review of the commands and their guides.

**How it showed.** Metadata of `{"paid":250000}` was shown among the network's own fields, on a page that says "Proof checked".

**The cause.** The card "The claim" showed the asker's words and the sealed amounts alike.

**The fix.** Metadata has a card of its own, which says whose words they are.

**The test.** `TestAClaimantWritesPaidOnItsClaimsPage`, in Chromium.

**What it cost.** Nothing.
