# SEQ1: a node that had restarted settled a claim otherwise than the rest

**Found by** `TestNoSequenceOfRequestsStopsTheHall`, in one of about 1,200 drawn networks.

**How it showed.** A policy was amended without new params, and an earlier incident then took its state out of range. The running hall ended the claim as a failed contract. One that had been restored paid it.

**Cause.** `SettleOn` told an incident's own terms from the newest by their addresses in memory. A restored hall binds the same params twice.

**Fix.** The newest terms are the incident's own unless some revision since has params.

**Test.** `TestARestoredHallSettlesAlikeAfterAnAmendmentThatKeepsTheParams`.

**What failed.** Comparing the params themselves would let a payer amend them and back, and so void what was due. The refused move in the same block was a wrong guess.
