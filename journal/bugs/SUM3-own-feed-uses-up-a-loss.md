# SUM3: a payer voided a loss by dating it into a spent period

Found by a reader of the proposed cures.

**How it showed.** The payer moved to its own feed, which dated a shock before the renewal. Its claim was paid 0, and the claimant's was `already_paid`.

**Cause.** Only what a later version had withheld was due again.

**Fix.** That of [PAY18](PAY18-a-renewal-uses-up-an-incident.md), which does not ask which terms came first. An offered edition never moves what an incident was charged to another limit.

**Test.** `TestAPayersOwnSiteCannotDateALossIntoASpentPeriod`.
