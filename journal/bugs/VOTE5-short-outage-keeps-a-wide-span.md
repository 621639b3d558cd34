# VOTE5: eight seconds of one site's outage cost a later claim its payout, for good

Found by a tester of votes and appeals. A site was down for eight seconds, and the policy kept a span of 50 hours for good.

**Cause.** Only the award was worth a wait.

**Fix.** So is a kept beginning that is wider than its tolerance, if the site could narrow it.

**Test.** `TestSeatsAndCountsWaitForTheSameSites`.

**Cost, and what is left.** Up to a patience.
