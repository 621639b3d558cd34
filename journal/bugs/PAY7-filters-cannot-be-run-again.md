# PAY7: a change by filter that is run again does not leave alone the policies that have it

Found by a tester of payments.

**Seen.** A second dry run of a move said "3 would change" of watched policies. A second cancellation was refused where cover goes by days.

**Cause.** `isMade` did not put times off to midnight, and a move that changed nothing reset its watch's class.

**Fix.** It takes the times from the real revision, and the class is kept. Cost: an amendment by filter cannot end at a time from now.

**Test.** `TestAChangeByFilterCanBeRunAgainWhereCoverGoesByDays`, `TestAMoveOfAWatchedPolicyCanBeRunAgain`.
