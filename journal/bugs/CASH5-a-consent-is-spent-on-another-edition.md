# CASH5: a consent applied to a policy that had been moved since it was read

Found by a tester of payments.

**How it showed.** The payer proposed a `replace`, moved to its own feed by an offer, and proposed the same words again. The claimant's consent made that feed the only judge of the past.

**Cause.** A consent repeats the move's words, and those do not say which edition they change.

**Fix.** The policy keeps a digest of each unagreed proposal, with its edition, and refuses the same words under another. That costs 36 bytes a proposal. Naming the edition in each consent was rejected: every client that spells the move itself would have broken.

**Test.** `TestAConsentCountsOnlyForTheEditionThatItWasProposedFor`.
