# K9: a later part got the better terms of its incident's span

**Found by** a review of `accounts/spans.go` against the protocol.

**How it showed.** A closure was dated only by the day on which its payout rose from 1,000 to 9,000. It was paid 1,000, the least. A claim on a later part of it was then paid 35,000, of which only 3,000 was sure to be owed.
If both terms gave the first part the same award, a later part got the earlier terms, though the later ones owed it less. And a limit that was raised and put back within the span was taken to have as much left at both ends.

**Cause.** An event lent the terms of one moment of its span. Two versions with one limit were taken to pay alike.

**Fix.** A later part gets the least that any terms of the span award (`Books.possibleRulings`), and is in doubt if their limits leave different sums of it. Limits are compared only by what they leave.

**Cost.** A claim that dates the incident within its span gets its own terms, but lends them to no later part, since it may itself be one.

**Tests.** `TestALaterPartGetsTheLeastOfTheTermsThatItsIncidentMayHave` and `TestALimitThatIsPutBackWithinASpanLeavesOnlyWhatItHasLeft`.
