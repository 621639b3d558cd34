# LIFE3: a change of the holder's key by filter, run again, dropped proposed terms

A developer followed a lead.

**Cause.** Proposing the present key withdraws a proposal, and a filter that is run again proposes just that.

**Fix.** By a filter it withdraws only the proposal of a key.

**Test.** `TestAHoldersKeyByFilterDropsNoProposalOfTerms`.
