# LOG8: a link that is 404 for most validators is missed, and the wrong payout does not say so

Found by a tester of the log under faults. Five seats of eight got 404 for a link, and the claim was paid with no note.

**Cause.** Three readers made the link a relied article, and those may expire.

**Fix.** Only articles that an answer has weighed may expire. A count that needs seats without the link fails, if more readers differ from it than could lie. Keeping the link new, as was proposed, would still have paid.

**Test.** `TestNoPayoutStandsOverACorrectionThatHonestSeatsHaveRead`.

**Cost, and what is left.** Such a question is held, and may end undetermined.
