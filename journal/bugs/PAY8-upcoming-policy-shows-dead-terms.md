# PAY8: a policy that is amended before its cover starts shows a false `cover_left`, and terms that will never apply

Found by a tester of payments.

**Steps.** Make a `port_closure` policy that starts in 30 days, with a payout and a limit of 5,000. Amend them to 50,000 and 200,000. Read the policy.

**Expected.** `cover_left` is 200,000, and `params` are the amended ones. The history shows that version 1 covers no time at all.

**Got.** `version` is 2, but `cover_left`, `state.cover_left` and the payout are all 5,000. That lasts until the cover starts. A holder who checks its new policy sees terms by which no incident will be judged. A limit that was cut would show too high.

**Cause.** With no revision in force the first was shown, even if replaced.

**Fix.** The terms of the next covered moment are shown. With none to come, `cover_left` is 0.

**Test.** `TestAPolicyShowsTheTermsThatWillJudgeItsNextIncident`, `TestNoCoverIsLeftOnceItHasEnded`.
