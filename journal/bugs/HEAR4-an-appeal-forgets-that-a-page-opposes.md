# HEAR4: a claimant's appeal paid over the correction that won the payer's

A tester of hearings had the winning links redirect or vanish, and appealed as the claimant. The claim was paid.

**Cause.** A question recalled no article that it had weighed itself.

**Fix.** It recalls those that oppose, if the claimant appeals or the payer won the standing answer. To recall them always would let a payer's appeal miss a correction behind a redirect.

**Test.** `TestAnArticleThatOpposedNeverBecomesSilence`.

**Cost.** Such an appeal may end undetermined.
