# OLD9: an appeal pays over a correction that most of its seats have read

Found by a tester of the stated limits. Four seats of seven read a linked correction. It then gave 404, and the claim was paid.

**Cause.** A count that fell short left nothing, and the next reading did without the link.

**Fix.** An appeal that a link divides is held at its first count. An article that is relied on, and that no answer has weighed, never becomes silence.

**Test.** `TestNoPayoutStandsOverACorrectionThatHonestSeatsHaveRead`.

**Cost, and what is left.** Such a question ends undetermined.

**Second fix.** A count that was kept before any seat could load the link still stood. A try in which more seats than could be liars read the link, and give another award, is now kept, and the hold ends in it unless a later try passes: `TestAKeptCountDoesNotPayOverACorrectionThatWasReadLater`.
