# VOTE18: an appeal forgets a correction that every seat has read, and pays

Found by a tester of votes and appeals. All seats read a listed correction, whose feed rolled before the second reading.

**Cause.** A repeat was not given the articles of the reading before.

**Fix.** It is, and so is the next appeal.

**Test.** `TestNoPayoutStandsOverACorrectionThatHonestSeatsHaveRead`.
