# SDK6: a change by filter that stopped halfway cannot be run again, if cover goes by days

Found by a tester of the SDKs.

**Steps.** Make 1,500 policies from examples/inspection_score.yaml, whose incident is a `date`. Run `contract cancel --prefix p-`. Its second request is lost, and it says that it is safe to send the change again. Do that.

**Expected.** 500 are changed, and 1,000 had the change already.

**Got.** "1000 refused", and "nothing was changed". The other 500 stay in force. Only `--skip-refused` gets past that, and it skips true refusals too.

By hand, with `--until 2029-01-01T12:00:00Z`: a second `renew` is refused in the same way. A second `amend` with such a time changes every policy again.

**Cause.** `isMade` did not put times off to midnight, and a move that changed nothing reset its watch's class.

**Fix.** It takes the times from the real revision, and the class is kept. Cost: an amendment by filter cannot end at a time from now.

**Test.** `TestAChangeByFilterCanBeRunAgainWhereCoverGoesByDays`, `TestAMoveOfAWatchedPolicyCanBeRunAgain`.
